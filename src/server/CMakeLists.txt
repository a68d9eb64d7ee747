weir_library(server USES weir_broker weir_loop weir_workers weir_disk weir_etcd weir_console weir_gateway weir_heap)
target_compile_definitions(weir_server PRIVATE WEIR_VERSION="${PROJECT_VERSION}")
