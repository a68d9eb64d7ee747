weir_library(gateway USES weir_stomp weir_accept weir_tenant)
