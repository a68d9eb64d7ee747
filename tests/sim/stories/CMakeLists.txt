weir_library(sim_stories SHARDS 8 USES weir_sim_nodes GTest::gmock)
