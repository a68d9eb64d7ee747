weir_library(ports USES weir_base)
