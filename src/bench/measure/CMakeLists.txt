set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_library(bench_measure USES weir_bench_verify Boost::json)
