# Each folder may use only those named before it.
foreach(folder world check)
  add_subdirectory(${folder})
endforeach()
