weir_library(workers USES weir_loop)
