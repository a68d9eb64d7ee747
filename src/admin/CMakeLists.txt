# What operators see of a running cluster.
weir_folders(csv status console)
