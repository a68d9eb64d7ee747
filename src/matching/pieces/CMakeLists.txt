weir_library(pieces USES weir_base)
