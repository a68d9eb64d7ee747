add_executable(delivery_bench main.cpp ../matching/system_load.cpp)
target_link_libraries(delivery_bench PRIVATE weir_edge_rounds weir_workers weir_bench_workload weir_heap)
