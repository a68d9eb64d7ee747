# What is installed beside the program, and the two Debian packages. See `build` in this folder.

install(FILES weir@.service DESTINATION lib/systemd/system COMPONENT program)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME weir COMPONENT program)
install(FILES prometheus/alerts.yml DESTINATION share/weir COMPONENT program)
install(CODE "execute_process(COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/manual $<TARGET_FILE:weir_program>
                              OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/weir.1 COMMAND_ERROR_IS_FATAL ANY)" COMPONENT program)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/weir.1 DESTINATION share/man/man1 COMPONENT program)

set(CPACK_GENERATOR DEB)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_COMPRESSION_TYPE gzip)
set(CPACK_PACKAGE_CONTACT "The Weir maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "content-based publish/subscribe broker network")

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME weir)
set(CPACK_DEBIAN_PROGRAM_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The broker, and the commands that publish, subscribe and run a cluster.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS "libc6 (>= 2.36), adduser, procps")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libweir-dev)
set(CPACK_DEBIAN_CLIENT_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The client library for C++ and C, with its headers and CMake files.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS "libssl-dev, libstdc++-12-dev")
include(CPack)
