weir_library(formats USES weir_broker)
target_compile_definitions(formats_test PRIVATE WEIR_SCHEMA_FOLDER="${PROJECT_SOURCE_DIR}/src/protocol/schema"
                           WEIR_GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/golden")
# It has the reader and writer of every message, which take minutes to optimise.
set_source_files_properties(schema_test.cpp PROPERTIES COMPILE_OPTIONS -O0 SKIP_PRECOMPILE_HEADERS ON)
