weir_library(match USES weir_filter)

# Fused multiply-adds round differently, which would give trees a different shape on each instruction set.
target_compile_options(weir_match PRIVATE -ffp-contract=off)
