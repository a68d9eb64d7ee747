# The second opinion on what a selector means. It must never use src/matching/filter or src/matching/index.
weir_library(bench_oracle USES weir_base)
target_include_directories(weir_bench_oracle PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_options(weir_bench_oracle PRIVATE -ffp-contract=off)
