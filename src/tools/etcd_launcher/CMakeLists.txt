find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_library(etcd_launcher USES weir_http Boost::json)
