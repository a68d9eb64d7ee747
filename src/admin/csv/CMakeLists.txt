weir_library(csv USES weir_filter)
