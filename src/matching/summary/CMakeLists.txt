weir_library(summary USES weir_filter)
