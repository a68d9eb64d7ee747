weir_library(wire USES weir_base)
