weir_library(http USES weir_dns weir_accept)
if(WEIR_SANITIZE MATCHES thread)
  target_compile_options(weir_http PRIVATE -Wno-tsan)  # Asio uses fences, which the sanitizer warns that it ignores.
endif()
