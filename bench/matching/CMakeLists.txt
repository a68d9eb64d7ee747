add_executable(index_bench main.cpp system_load.cpp workloads.cpp)
target_link_libraries(index_bench PRIVATE weir_match weir_bench_workload)

# The same allocator as the program, set up in the same way.
if(NOT WEIR_SANITIZE)
  target_sources(index_bench PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/allocator.cpp)
  target_link_libraries(index_bench PRIVATE weir_os ${JEMALLOC} Threads::Threads)
  target_compile_definitions(index_bench PRIVATE WEIR_JEMALLOC)
endif()
