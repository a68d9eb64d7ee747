# Each folder may use only those named before it, and the files here put them together.
foreach(folder oracle workload verify measure shards drive)
  add_subdirectory(${folder})
endforeach()
weir_library(bench USES weir_bench_drive weir_admin weir_os)
