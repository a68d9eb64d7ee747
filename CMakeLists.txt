cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.1.0 LANGUAGES CXX)

set(Boost_USE_STATIC_LIBS ON)  # Here, because the first folder to ask for a library decides for all.
include(cmake/Weir.cmake)

# Each folder is a library that may use only those named before it.
foreach(folder base filter match summary wire ports tls firm cluster log directory route stream session broker client stomp jsonl admin os heap accept http etcd gateway console server launcher deploy bench cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${folder}/CMakeLists.txt)
    add_subdirectory(src/${folder})
  endif()
endforeach()

foreach(folder sim fuzz examples bench tests)
  if(WEIR_TESTS AND EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()

option(WEIR_PYTHON "Build the Python client's extension module, as clients/python/setup.py does" OFF)
if(WEIR_PYTHON)
  add_subdirectory(clients/python/native)
endif()
