weir_library(tls USES weir_base OpenSSL::SSL)
