weir_library(directory USES weir_log)
