weir_library(deploy USES weir_server weir_etcd_launcher)
