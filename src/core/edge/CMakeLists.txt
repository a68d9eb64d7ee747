weir_folders(sessions)
weir_library(edge USES weir_edge_sessions)
