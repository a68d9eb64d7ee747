weir_library(index USES weir_filter weir_pieces weir_constants)
