find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_library(admin USES weir_client weir_os Boost::json)
