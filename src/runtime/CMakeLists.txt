# What connects the core to the operating system and to etcd.
weir_folders(os dns heap tls accept http etcd net disk workers loop)
