add_executable(summary_bench alone.cpp churn.cpp generated.cpp main.cpp shapes.cpp site.cpp trace.cpp uncovering.cpp)
target_link_libraries(summary_bench PRIVATE weir_summary weir_index weir_bench_workload)
