weir_library(tenant USES weir_filter weir_ports OpenSSL::Crypto)
