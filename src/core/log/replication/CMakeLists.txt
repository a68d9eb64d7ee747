# Keeping two copies of a log in sync.
weir_library(log_replication USES weir_log_storage)
