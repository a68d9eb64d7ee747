# What connects the core to the operating system and to etcd.
weir_folders(os heap tls accept http etcd net disk workers loop)
