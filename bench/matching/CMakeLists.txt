add_executable(index_bench main.cpp system_load.cpp workloads.cpp)
target_link_libraries(index_bench PRIVATE weir_index weir_bench_workload weir_heap)

add_executable(arrays_bench arrays.cpp)
target_link_libraries(arrays_bench PRIVATE weir_index weir_heap)
