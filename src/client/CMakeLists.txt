weir_library(client USES weir_protocol weir_ports weir_filter weir_dns weir_tls Threads::Threads)

include(${PROJECT_SOURCE_DIR}/cmake/Package.cmake)
