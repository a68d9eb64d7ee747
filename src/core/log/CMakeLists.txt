# One broker's copies of replicated logs. Each folder may use only those named before it, and settings.h and metrics.h.
weir_folders(journal storage replication placement)
weir_library(log USES weir_log_placement)
