weir_library(base)
