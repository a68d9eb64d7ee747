weir_library(cluster USES weir_wire weir_ports)
