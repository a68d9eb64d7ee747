add_executable(keys_bench main.cpp)
target_link_libraries(keys_bench PRIVATE weir_client)
