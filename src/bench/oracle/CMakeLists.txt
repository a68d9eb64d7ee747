# The second opinion on what a selector means. It must never use src/filter or src/match.
weir_library(bench_oracle USES weir_base)
