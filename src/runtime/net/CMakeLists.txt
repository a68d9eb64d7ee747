weir_library(net USES weir_dns weir_accept weir_protocol)
