# What `find_package(weir)` finds: weir::client, one archive and the public headers. It needs only OpenSSL.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_library(weir_package STATIC $<TARGET_OBJECTS:weir_client> $<TARGET_OBJECTS:weir_filter> $<TARGET_OBJECTS:weir_tls>
            $<TARGET_OBJECTS:weir_dns> $<TARGET_OBJECTS:weir_base>)
add_library(weir::client ALIAS weir_package)
set_target_properties(weir_package PROPERTIES OUTPUT_NAME weir EXPORT_NAME client LINKER_LANGUAGE CXX)
target_compile_features(weir_package INTERFACE cxx_std_20)
# CMake adds the C++ runtime only for a project that has enabled that language.
target_link_libraries(weir_package INTERFACE Threads::Threads OpenSSL::SSL $<$<LINK_LANGUAGE:C>:stdc++> m)
target_include_directories(weir_package INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/weir)
write_basic_package_version_file(weirConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS weir_package EXPORT weirTargets COMPONENT client)
install(EXPORT weirTargets NAMESPACE weir:: DESTINATION ${package_dir} COMPONENT client)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/weir TYPE INCLUDE COMPONENT client)
install(FILES ${CMAKE_CURRENT_LIST_DIR}/weirConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/weirConfigVersion.cmake
        DESTINATION ${package_dir} COMPONENT client)

if(WEIR_TESTS)
  add_test(NAME installed_package
           COMMAND ${CMAKE_COMMAND} -DBUILD=${PROJECT_BINARY_DIR} -DEXAMPLES=${PROJECT_SOURCE_DIR}/examples
                   -DGENERATOR=${CMAKE_GENERATOR} -DCOMPILER=${CMAKE_CXX_COMPILER} -DSANITIZE=${WEIR_SANITIZE}
                   -P ${CMAKE_CURRENT_LIST_DIR}/PackageTest.cmake)
endif()
