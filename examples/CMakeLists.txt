# This folder is also a project of its own, as an application of Weir would be:
#   cmake -S examples -B /tmp/examples -DCMAKE_PREFIX_PATH=WHERE_WEIR_IS_INSTALLED && cmake --build /tmp/examples
cmake_minimum_required(VERSION 3.25)
project(weir_examples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(weir REQUIRED)
endif()

foreach(example thermometer polling)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE weir::client)
endforeach()
