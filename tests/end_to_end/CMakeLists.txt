# End-to-end tests, which run build/weir and etcd as real processes.
# Debian's Python packages are seen only by Debian's interpreter, which need not be the first on the PATH.
find_program(Python3_EXECUTABLE python3 HINTS /usr/bin)
find_package(Python3 REQUIRED COMPONENTS Interpreter)
configure_file(cases.cmake.in cases.cmake @ONLY)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/cases.cmake)

# The C++ snippet of a document, pasted into main(). snippets_test.py runs it, and gives it the address of a broker.
function(weir_snippet name document)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${document})
  file(READ ${PROJECT_SOURCE_DIR}/${document} text)
  string(REGEX MATCH "```cpp\n([^`]*)```" snippet "${text}")
  string(REGEX REPLACE "\"127[0-9.]+:7400\"" "arguments[1]" snippet "${CMAKE_MATCH_1}")
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "#include <weir/client.h>\nint main(int, char** arguments) {\n@snippet@}\n" @ONLY)
  add_executable(${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_compile_options(${name} PRIVATE -Wno-unused-parameter)
  target_link_libraries(${name} PRIVATE weir::client)
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/snippets)
endfunction()
weir_snippet(readme_snippet README.md)
weir_snippet(client_snippet docs/client.md)

add_executable(weir_later later_build.cpp $<TARGET_OBJECTS:weir_program>)
target_link_libraries(weir_later PRIVATE $<TARGET_PROPERTY:weir_program,LINK_LIBRARIES>)
set_target_properties(weir_later PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# All that the cases run, so that they can start before the unit tests are built.
add_custom_target(end_to_end_programs)
get_directory_property(programs BUILDSYSTEM_TARGETS)
list(REMOVE_ITEM programs end_to_end_programs)
add_dependencies(end_to_end_programs weir_program weir_package ${programs})
