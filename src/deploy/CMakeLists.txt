weir_library(deploy USES weir_server)
