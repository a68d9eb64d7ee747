weir_library(workers USES weir_os weir_ports)
