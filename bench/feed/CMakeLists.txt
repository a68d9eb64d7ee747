add_executable(feed_bench main.cpp)
target_link_libraries(feed_bench PRIVATE weir_client)
