find_package(Boost 1.81 REQUIRED COMPONENTS json)
set(ZLIB_USE_STATIC_LIBS ON)
find_package(ZLIB REQUIRED)
weir_library(etcd USES weir_ports weir_http Boost::json ZLIB::ZLIB)
