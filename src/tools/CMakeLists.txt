# The `weir` command.
weir_folders(etcd_launcher deploy cli)
