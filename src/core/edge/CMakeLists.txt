weir_library(edge USES weir_flow)
