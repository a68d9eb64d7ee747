find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_library(etcd USES weir_ports weir_http Boost::json)
