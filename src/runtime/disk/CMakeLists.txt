weir_library(disk USES weir_os weir_ports)
if(TARGET disk_test)
  target_link_libraries(disk_test PRIVATE weir_log)
endif()
