# The libraries' headers that most files read are compiled once for the product, and once for the tests. None of Weir's
# own is among them, so no change to Weir compiles them again. Each file must still include what it uses.

# A precompiled header serves only files that define the same macros. Linking Boost::json defines these.
add_compile_definitions(BOOST_ALL_NO_LIB BOOST_CONTAINER_NO_LIB BOOST_JSON_NO_LIB)

function(weir_precompile kind)
  set(empty ${PROJECT_BINARY_DIR}/precompiled/${kind}.cpp)
  file(CONFIGURE OUTPUT ${empty} CONTENT "")
  add_library(precompiled_${kind} OBJECT ${empty})
  list(TRANSFORM ARGN REPLACE ".+" "<\\0>" OUTPUT_VARIABLE headers)
  target_precompile_headers(precompiled_${kind} PRIVATE ${headers})
endfunction()

set(options_test -O1)  # A test's own code takes longer to optimise than to run.
set(common_headers algorithm array atomic bit charconv chrono cmath deque filesystem functional list map memory mutex
    numeric optional set span string thread variant vector boost/container/small_vector.hpp
    boost/container/static_vector.hpp boost/pfr/core.hpp boost/unordered/unordered_flat_map.hpp fmt/format.h xxhash.h)
weir_precompile(product ${common_headers})
if(WEIR_TESTS)
  weir_precompile(test ${common_headers} gmock/gmock.h gtest/gtest.h)
  target_link_libraries(precompiled_test PRIVATE GTest::gmock)
  target_compile_options(precompiled_test PRIVATE ${options_test})
endif()

# weir_precompiled(TARGET product|test)
function(weir_precompiled target kind)
  target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
  target_compile_options(${target} PRIVATE ${options_${kind}})
endfunction()
