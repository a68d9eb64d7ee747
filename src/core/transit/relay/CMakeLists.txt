weir_library(relay USES weir_flow)
