# The parts of the FrontEnd. They reach the edge and the streams only through interfaces, so each can be tested alone.
weir_library(broker_clients USES weir_cluster)
