weir_library(bench_workload USES weir_bench_oracle Threads::Threads)
