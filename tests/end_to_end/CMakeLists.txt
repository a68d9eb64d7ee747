# End-to-end tests, which run build/weir and etcd as real processes.
# Debian's Python packages are seen only by Debian's interpreter, which need not be the first on the PATH.
find_program(Python3_EXECUTABLE python3 HINTS /usr/bin)
find_package(Python3 REQUIRED COMPONENTS Interpreter)
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
list(FILTER scripts EXCLUDE REGEX "client_commands")
foreach(script ${scripts})
  cmake_path(GET script STEM stem)
  string(REGEX REPLACE "_test$" "" name end_to_end_${stem})
  add_test(NAME ${name} COMMAND Python3::Interpreter -B ${script} -v)
  # They take longest, and mostly wait, so COST has them started first.
  set_tests_properties(${name} PROPERTIES ENVIRONMENT WEIR=$<TARGET_FILE:weir_program> PROCESSORS 2 TIMEOUT 900 COST 100)
endforeach()
set_tests_properties(end_to_end_upgrade PROPERTIES SKIP_RETURN_CODE 77)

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
