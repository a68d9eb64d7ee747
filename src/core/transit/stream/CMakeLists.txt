weir_library(stream USES weir_flow)
