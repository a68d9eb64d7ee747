weir_library(loop USES weir_net weir_workers weir_cluster)
