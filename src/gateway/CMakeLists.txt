# The STOMP gateway: the protocol without I/O, and the service that gives it sockets.
weir_folders(stomp service)
