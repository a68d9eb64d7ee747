weir_library(server USES weir_broker weir_etcd weir_admin weir_gateway)
