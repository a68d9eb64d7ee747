weir_library(os USES weir_base Threads::Threads)
