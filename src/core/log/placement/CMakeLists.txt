# Which brokers hold a log: replacing a holder, planned moves, and recovery when both have stopped.
weir_library(log_placement USES weir_log_replication)
