weir_library(formats USES weir_broker)
target_compile_definitions(formats_test PRIVATE WEIR_SCHEMA_FOLDER="${PROJECT_SOURCE_DIR}/src/protocol/schema"
                           WEIR_GOLDEN_FILE="${CMAKE_CURRENT_SOURCE_DIR}/golden.txt")
