add_executable(summary_bench alone.cpp churn.cpp generated.cpp main.cpp relay.cpp shapes.cpp site.cpp trace.cpp
               uncovering.cpp)
target_link_libraries(summary_bench PRIVATE weir_flow weir_bench_workload weir_heap)
