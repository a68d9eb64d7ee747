weir_library(wire USES weir_base weir_ports)
