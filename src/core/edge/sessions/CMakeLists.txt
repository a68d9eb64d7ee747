weir_library(edge_sessions USES weir_flow)
