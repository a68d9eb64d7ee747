weir_library(filter USES weir_base)

# A fused multiply-add rounds differently, so brokers on different machines could disagree about a selector.
target_compile_options(weir_filter PRIVATE -ffp-contract=off)
