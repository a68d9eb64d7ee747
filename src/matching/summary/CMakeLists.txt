weir_library(summary USES weir_filter TEST_USES weir_index)
