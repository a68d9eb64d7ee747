weir_library(log USES weir_cluster)
