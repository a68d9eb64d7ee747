add_executable(index_bench main.cpp system_load.cpp workloads.cpp)
target_link_libraries(index_bench PRIVATE weir_index weir_bench_workload weir_heap)
