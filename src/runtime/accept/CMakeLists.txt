weir_library(accept USES weir_os weir_tls)
