# Most of a test file's compile time goes to what its neighbours compile too: Weir's headers and GoogleTest's templates.
# Eight stories compile over four times as fast when they are joined (journal/ci-in-one-queue.md). It is off because an
# edit then compiles the file's neighbours again. Turn it on for a build from nothing, as CI does.
option(WEIR_JOIN_TESTS "Compile several test files of a folder together" OFF)

# weir_join_tests(TARGET) replaces its sources with a few joined ones, but for those that have flags of their own.
function(weir_join_tests target)
  set(most_bytes 160000)  # So that no compiler needs much over 2 GiB, or keeps the others waiting.
  # These warnings depend on what was inlined, and GCC has given false ones for files that compile cleanly alone.
  set(lenient array-bounds maybe-uninitialized restrict stringop-overflow stringop-overread free-nonheap-object)
  list(TRANSFORM lenient PREPEND -Wno-error=)
  set(part 0)
  set(bytes 0)
  get_target_property(files ${target} SOURCES)
  foreach(file ${files})
    get_source_file_property(options ${file} COMPILE_OPTIONS)
    get_source_file_property(definitions ${file} COMPILE_DEFINITIONS)
    if(options OR definitions OR NOT file MATCHES "_test\\.cpp$")
      list(APPEND sources ${file})
      continue()
    endif()
    file(SIZE ${file} size)
    math(EXPR bytes "${bytes} + ${size}")
    if(bytes GREATER most_bytes AND files_${part})
      math(EXPR part "${part} + 1")
      set(bytes ${size})
    endif()
    cmake_path(RELATIVE_PATH file BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
    list(APPEND files_${part} ${file})
  endforeach()

  foreach(index RANGE ${part})
    if(files_${index})
      set(output ${CMAKE_CURRENT_BINARY_DIR}/joined_tests_${index}.cpp)
      list(TRANSFORM files_${index} PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE inputs)
      add_custom_command(OUTPUT ${output} COMMAND cmake/join-tests ${output} ${files_${index}}
                         DEPENDS ${inputs} ${PROJECT_SOURCE_DIR}/cmake/join-tests WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
      set_source_files_properties(${output} PROPERTIES COMPILE_OPTIONS "${lenient}")
      list(APPEND sources ${output})
    endif()
  endforeach()
  set_property(TARGET ${target} PROPERTY SOURCES ${sources})
endfunction()
