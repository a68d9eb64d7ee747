weir_library(os USES weir_base Threads::Threads)
# It needs the kernel's header for TCP, which clashes with the C library's.
set_source_files_properties(tcp_state.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)
