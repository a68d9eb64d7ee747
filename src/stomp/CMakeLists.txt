weir_library(stomp USES weir_client)
