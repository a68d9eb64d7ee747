# What operators see of a running cluster.
weir_folders(jsonl status console)
