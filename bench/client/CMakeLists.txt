find_package(benchmark REQUIRED)
add_executable(bench_client client_bench.cpp)
target_link_libraries(bench_client PRIVATE weir_client benchmark::benchmark_main)
