weir_library(index USES weir_filter)

# Fused multiply-adds round differently, which would give trees a different shape on each instruction set.
target_compile_options(weir_index PRIVATE -ffp-contract=off)
# It includes itself, once for each instruction set.
set_source_files_properties(kernels.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
