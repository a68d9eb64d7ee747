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
