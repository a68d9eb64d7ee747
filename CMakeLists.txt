cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.4.0 LANGUAGES CXX)

set(Boost_USE_STATIC_LIBS ON)  # Here, because the first folder to ask for a library decides for all.
include(cmake/Weir.cmake)

add_subdirectory(src)
add_subdirectory(bench/generator)
add_subdirectory(packaging)
if(WEIR_TESTS)
  weir_folders(tests examples)
  if(WEIR_SANITIZE)  # No test runs the benchmarks.
    add_subdirectory(bench EXCLUDE_FROM_ALL)
  else()
    add_subdirectory(bench)
  endif()
endif()

# It is off so that the broker builds without Python's headers, and pip turns it on. It changes nothing in the broker, so
# there is no gain to measure (journal/gateways.md).
option(WEIR_PYTHON "Build the Python client's extension module, as clients/python/setup.py does" OFF)
if(WEIR_PYTHON)
  add_subdirectory(clients/python/native)
endif()
