weir_library(cluster USES weir_tenant weir_protocol weir_ports)
