weir_library(dns USES weir_base Threads::Threads)
