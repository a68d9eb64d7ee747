# The write-ahead log that all of a broker's logs share, and the room that it takes on the disk.
weir_library(log_journal USES weir_cluster)
if(WEIR_TESTS)
  target_link_libraries(log_journal_test PRIVATE weir_log_storage)
endif()
