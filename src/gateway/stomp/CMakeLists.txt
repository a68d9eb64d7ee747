weir_library(stomp USES weir_client weir_jsonl)
# Inlined into its callers, the decoder makes GCC 12 see an uninitialised variant where there is none.
set_source_files_properties(frame.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(TARGET stomp_test)
  target_link_libraries(stomp_test PRIVATE weir_index weir_summary)
endif()
