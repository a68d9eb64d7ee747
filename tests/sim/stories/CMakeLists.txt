weir_library(sim_stories SHARDS 32 USES weir_sim_nodes GTest::gmock)
