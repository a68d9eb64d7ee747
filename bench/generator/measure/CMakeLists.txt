set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_library(bench_measure USES weir_bench_verify Boost::json)
# Under AddressSanitizer, GCC 12 sees this where it is not, in Boost's variant.
set_source_files_properties(outcome.cpp PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
