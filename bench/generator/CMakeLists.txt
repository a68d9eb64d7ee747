# Each folder may use only those named before it, and the files here put them together.
foreach(folder oracle workload verify measure shards drive)
  add_subdirectory(${folder})
endforeach()
weir_library(bench USES weir_bench_drive weir_admin weir_os)
# The test of the default quotas counts filters as an edge does.
if(TARGET bench_test)
  target_link_libraries(bench_test PRIVATE weir_edge)
endif()
