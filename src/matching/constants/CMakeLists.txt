weir_library(constants USES weir_filter)
