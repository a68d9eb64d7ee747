find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_folders(clients)
weir_library(broker USES weir_broker_clients weir_directory weir_stream weir_relay weir_edge Boost::json)
