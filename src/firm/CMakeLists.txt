weir_library(firm USES weir_filter weir_ports OpenSSL::Crypto)
