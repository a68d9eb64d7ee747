# The files of console/ become string literals, so that the binary serves them by itself.
file(GLOB pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/console/*.*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${pages})
set(literals "")
foreach(page ${pages})
  cmake_path(GET page FILENAME name)
  file(READ ${page} content)
  string(APPEND literals "{\"/${name}\", R\"weir_file(${content})weir_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT console_files.inc CONTENT "@literals@" @ONLY)

weir_library(console USES weir_admin weir_tenant weir_jsonl weir_http)
target_include_directories(weir_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
