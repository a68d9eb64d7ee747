weir_library(sim_stories USES weir_sim_cast GTest::gmock)
