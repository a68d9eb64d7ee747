# One copy of one log: its entries, its snapshot and its state machine.
weir_library(log_storage USES weir_log_journal)
if(WEIR_TESTS)
  target_link_libraries(log_storage_test PRIVATE weir_log_placement)
endif()
