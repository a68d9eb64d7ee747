weir_library(filter USES weir_base)
