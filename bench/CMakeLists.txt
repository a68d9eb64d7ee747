# Each folder here with a CMakeLists.txt is one benchmark.
file(GLOB benchmarks CONFIGURE_DEPENDS */CMakeLists.txt)
list(FILTER benchmarks EXCLUDE REGEX "/generator/CMakeLists")  # It is part of `weir`, so it is always built.
include_directories(${PROJECT_SOURCE_DIR})  # For tests/support.
foreach(benchmark ${benchmarks})
  cmake_path(GET benchmark PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
