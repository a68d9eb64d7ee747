weir_library(index USES weir_filter)
