# weir_fuzzer(NAME COUNT library...) builds NAME.cpp, which defines fuzz(Bytes), as NAME_fuzzer. tests/fuzz/run builds it
# for libFuzzer, and gives it COUNT inputs, which take an idle core ten seconds or more. Any other build gets a test that
# replays seeds/NAME, which is also the place for inputs that once crashed.
# The option lets the fuzzers search for new inputs, a gain that has no figure. It is off because it needs Clang. Turn it
# on, through tests/fuzz/run, after changing a parser (journal/formats.md).
option(WEIR_FUZZ "Link the fuzzers with libFuzzer" OFF)
add_custom_target(fuzzers)

function(weir_fuzzer name count)
  add_executable(${name}_fuzzer ${name}.cpp driver.cpp ../support/fixed_hash_secret.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
  add_dependencies(fuzzers ${name}_fuzzer)
  if(WEIR_FUZZ)
    target_compile_definitions(${name}_fuzzer PRIVATE WEIR_FUZZ)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  elseif(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${name})
    add_test(NAME ${name}_seeds COMMAND ${name}_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/seeds/${name})
  endif()
endfunction()

weir_fuzzer(selector 150000 weir_index)
weir_fuzzer(event 250000 weir_index)
weir_fuzzer(term 20000 weir_index)
weir_fuzzer(remainder 50000 weir_index weir_summary)
weir_fuzzer(index 150 weir_index)
weir_fuzzer(bit_table 400 weir_index)
weir_fuzzer(constants 200 weir_constants)
weir_fuzzer(batch 300000 weir_flow)
weir_fuzzer(client 10000 weir_client)
weir_fuzzer(broker 80 weir_sim_nodes)
weir_fuzzer(stomp 12000 weir_stomp)
