weir_library(sim_run SHARDS 9 USES weir_sim_nodes)
add_executable(weir_sim main.cpp)
target_link_libraries(weir_sim PRIVATE weir_sim_run)
set_target_properties(weir_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
