weir_library(net USES weir_accept weir_protocol)
