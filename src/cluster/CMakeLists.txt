weir_library(cluster USES weir_firm weir_wire weir_ports)
