# What operators see of a running cluster.
weir_folders(jsonl csv status console)
