# Compiler settings, and the one function that each folder's CMakeLists.txt calls.

option(WEIR_TESTS "Build the tests, the simulator and the benchmarks" ON)
# Keeps new warnings out. It is off so that another compiler's warnings cannot stop a user's build. Turn it on before
# sending a change, as CI does. Nothing was measured, and it has no journal entry.
option(WEIR_WERROR "Treat warnings as errors" OFF)
# Finds memory errors, undefined behaviour or data races. It is off because it slows the program, by how much was not
# measured. Turn it on to run the tests, as CI does (journal/final-check.md).
set(WEIR_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

# Compiling a folder's files together halves a full build. The presets `edit` and `debug` turn it off, so that a change
# to one file compiles only that file (journal/build-and-ci.md).
option(CMAKE_UNITY_BUILD "Compile several files of a folder together" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 12 CACHE STRING "How many files are compiled together")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_compile_options(-fPIC)  # For programs too, so that they can share the libraries' precompiled headers.
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG -fno-semantic-interposition")

find_program(CCACHE ccache)
if(CCACHE)
  # These let it cache files that use a precompiled header, and share them between checkouts.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_mtime,include_file_ctime
      CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers $<$<BOOL:${WEIR_WERROR}>:-Werror>)
# GCC takes the files of a unity build for headers, in which this warning would be right.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
if(WEIR_SANITIZE)
  add_compile_options(-fsanitize=${WEIR_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1)
  add_link_options(-fsanitize=${WEIR_SANITIZE})
  add_compile_definitions(WEIR_SANITIZED)
endif()

# Libraries are compiled in, so that the binary needs nothing but a plain Debian 12.
add_compile_definitions(XXH_INLINE_ALL)
find_package(Threads REQUIRED)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)

if(WEIR_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  add_library(weir_fixed_hash_secret OBJECT ${PROJECT_SOURCE_DIR}/tests/support/fixed_hash_secret.cpp)
  target_link_libraries(weir_fixed_hash_secret PUBLIC weir_base)
endif()

include(${CMAKE_CURRENT_LIST_DIR}/JoinedTests.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/Precompiled.cmake)

# weir_folders(NAME...) adds those folders, in order. Each may use only those named before it.
function(weir_folders)
  foreach(folder ${ARGN})
    add_subdirectory(${folder})
  endforeach()
endfunction()

# weir_library(NAME [SHARDS N] [USES target...] [TEST_USES target...]) makes weir_NAME from this folder's sources, and
# NAME_test from its *_test.cpp. With SHARDS, ctest runs those tests as N parts, side by side.
function(weir_library name)
  cmake_parse_arguments(ARG "" "SHARDS" "USES;TEST_USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")
  if(sources)
    add_library(weir_${name} STATIC ${sources})
    weir_precompiled(weir_${name} product)
    set(scope PUBLIC)
  else()
    add_library(weir_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(weir_${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>
                             $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(weir_${name} ${scope} ${ARG_USES})
  if(WEIR_TESTS AND tests)
    add_executable(${name}_test ${tests})
    if(WEIR_JOIN_TESTS)
      cmake_language(EVAL CODE "cmake_language(DEFER CALL weir_join_tests ${name}_test)")
    endif()
    weir_precompiled(${name}_test test)
    set_target_properties(${name}_test PROPERTIES UNITY_BUILD OFF)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})  # For tests/support.
    target_link_libraries(${name}_test PRIVATE weir_${name} ${ARG_TEST_USES} weir_base weir_fixed_hash_secret
                          GTest::gmock GTest::gtest_main)
    if(ARG_SHARDS)
      math(EXPR last "${ARG_SHARDS} - 1")
      foreach(shard RANGE ${last})
        add_test(NAME ${name}_${shard} COMMAND ${name}_test)
        set_tests_properties(${name}_${shard} PROPERTIES COST 50
                             ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARDS};GTEST_SHARD_INDEX=${shard}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()
endfunction()
