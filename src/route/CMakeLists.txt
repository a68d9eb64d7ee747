weir_library(route USES weir_log weir_match weir_summary)
