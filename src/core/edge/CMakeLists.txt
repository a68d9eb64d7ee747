# The parts of the edge, which edge.h describes. Each may use only those named before it.
weir_folders(sessions warm_index filters quotas rounds progress catch_up changes opening retention)
weir_library(edge USES weir_edge_opening weir_edge_retention)
