# Each folder may use only those named before it.
foreach(folder world check nodes run stories)
  add_subdirectory(${folder})
endforeach()
