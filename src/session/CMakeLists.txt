weir_library(session USES weir_route)
