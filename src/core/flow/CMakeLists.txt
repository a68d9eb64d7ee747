weir_library(flow USES weir_log weir_index weir_summary)
