# Each subcommand registers itself (command.h), so the sources go straight into the program and not through a library.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")
add_executable(weir_program ${sources})
set_target_properties(weir_program PROPERTIES OUTPUT_NAME weir RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set_target_properties(weir_program PROPERTIES UNITY_BUILD OFF)  # Each subcommand has its own `Arguments` and `run`.
weir_precompiled(weir_program product)
set_source_files_properties(command.cpp PROPERTIES COMPILE_OPTIONS -O0 SKIP_PRECOMPILE_HEADERS ON
                            COMPILE_DEFINITIONS WEIR_VERSION="${PROJECT_VERSION}")

target_link_libraries(weir_program PRIVATE weir_client weir_jsonl weir_csv weir_admin weir_server weir_deploy weir_bench weir_heap)
target_link_libraries(weir_program PRIVATE Threads::Threads)
if(NOT WEIR_SANITIZE)
  target_link_options(weir_program PRIVATE -static-libstdc++ -static-libgcc)
endif()

install(TARGETS weir_program COMPONENT program)
