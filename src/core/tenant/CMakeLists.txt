weir_library(tenant USES weir_filter weir_protocol weir_ports OpenSSL::Crypto)
