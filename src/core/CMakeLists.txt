# The broker's protocol logic. It has no sockets, files, clock or threads.
weir_folders(tenant cluster log directory flow transit edge broker)
