add_executable(index_bench main.cpp workloads.cpp)
target_link_libraries(index_bench PRIVATE weir_match)
