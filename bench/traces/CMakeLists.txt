file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(write_trace ${sources})
target_link_libraries(write_trace PRIVATE weir_bench_workload)
