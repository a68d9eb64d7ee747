weir_library(protocol USES weir_base weir_ports weir_filter)
