cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.1.0 LANGUAGES CXX)

set(Boost_USE_STATIC_LIBS ON)  # Here, because the first folder to ask for a library decides for all.
include(cmake/Weir.cmake)

add_subdirectory(src)
add_subdirectory(bench/generator)
if(WEIR_TESTS)
  weir_folders(tests examples bench)
endif()

option(WEIR_PYTHON "Build the Python client's extension module, as clients/python/setup.py does" OFF)
if(WEIR_PYTHON)
  add_subdirectory(clients/python/native)
endif()
