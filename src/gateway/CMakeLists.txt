weir_library(gateway USES weir_stomp weir_os weir_firm)
