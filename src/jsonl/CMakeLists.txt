find_package(Boost 1.81 REQUIRED COMPONENTS json)
weir_library(jsonl USES weir_filter Boost::json)
