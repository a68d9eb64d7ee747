# The production broker and client, run in the simulated world.
weir_library(sim_nodes USES weir_sim_world weir_sim_check weir_broker weir_client weir_admin)
