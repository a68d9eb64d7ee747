# Checks what clients saw. It shares no code with the broker's filters, so that one mistake cannot be made twice.
weir_library(sim_check USES weir_base)
target_include_directories(weir_sim_check PUBLIC ${PROJECT_SOURCE_DIR})
