# Installs the client library in a scratch folder, and builds the examples against that alone.

set(scratch ${BUILD}/package_test)
if(SANITIZE)
  set(flags -fsanitize=${SANITIZE})
endif()

function(run_cmake)
  execute_process(COMMAND ${CMAKE_COMMAND} ${ARGN} COMMAND_ERROR_IS_FATAL ANY)
endfunction()

file(REMOVE_RECURSE ${scratch})
run_cmake(--install ${BUILD} --component client --prefix ${scratch}/prefix)
run_cmake(-S ${EXAMPLES} -B ${scratch}/build -G ${GENERATOR} -DCMAKE_PREFIX_PATH=${scratch}/prefix
          -DCMAKE_CXX_COMPILER=${COMPILER} -DCMAKE_CXX_FLAGS=${flags})
run_cmake(--build ${scratch}/build)
file(REMOVE_RECURSE ${scratch})
