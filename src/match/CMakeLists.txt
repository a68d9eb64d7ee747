weir_library(match USES weir_filter)
