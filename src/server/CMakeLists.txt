weir_library(server USES weir_cluster weir_etcd $<TARGET_NAME_IF_EXISTS:weir_broker>)
