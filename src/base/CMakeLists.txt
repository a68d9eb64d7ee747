weir_library(base)
# In an object of its own, it is left out of an application that links fmt itself.
set_source_files_properties(fmt.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
