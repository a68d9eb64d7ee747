weir_library(deploy USES weir_server weir_launcher)
