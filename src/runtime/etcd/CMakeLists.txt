find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_library(WEIR_LZMA NAMES liblzma.a lzma REQUIRED)
weir_library(etcd USES weir_ports weir_http Boost::json ${WEIR_LZMA})
