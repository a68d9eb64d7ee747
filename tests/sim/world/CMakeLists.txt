weir_library(sim_world USES weir_ports weir_protocol)
target_include_directories(weir_sim_world PUBLIC ${PROJECT_SOURCE_DIR})
