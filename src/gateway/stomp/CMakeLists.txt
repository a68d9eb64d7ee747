weir_library(stomp USES weir_client)
if(TARGET stomp_test)
  target_link_libraries(stomp_test PRIVATE weir_index weir_summary)
endif()
