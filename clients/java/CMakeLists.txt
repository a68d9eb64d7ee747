# Builds the jar, with its native library inside, from an installed client library. `make package` does all that.
cmake_minimum_required(VERSION 3.25)
project(weir_java LANGUAGES CXX)

set(OPENSSL_USE_STATIC_LIBS ON)
find_package(weir REQUIRED)
find_package(Java 17 REQUIRED COMPONENTS Development)
find_package(JNI REQUIRED COMPONENTS JVM)
include(UseJava)

file(GLOB sources CONFIGURE_DEPENDS src/weir/*.java)
set(CMAKE_JAVA_COMPILE_FLAGS --release 17 -encoding UTF-8 -Xlint:all -Xdoclint:all/protected,-missing -Werror)
# This one is for its header, which lets the compiler check the native functions against their declarations.
add_jar(classes ${sources} GENERATE_NATIVE_HEADERS declarations)

add_library(weir_jni MODULE native/jni.cpp)
target_compile_options(weir_jni PRIVATE -O2 -Wall -Wextra -Wno-missing-field-initializers)
target_link_libraries(weir_jni PRIVATE weir::client JNI::JNI declarations)
target_link_options(weir_jni PRIVATE -s LINKER:--exclude-libs,ALL)  # The process may have another OpenSSL.

add_jar(jar SOURCES ${sources} RESOURCES NAMESPACE weir ${PROJECT_BINARY_DIR}/libweir_jni.so
        OUTPUT_NAME weir-${weir_VERSION} MANIFEST manifest.txt)
add_dependencies(jar weir_jni)

add_custom_target(javadoc ALL
                  COMMAND ${Java_JAVADOC_EXECUTABLE} -quiet -Xdoclint:all,-missing -encoding UTF-8 -d javadoc ${sources}
                  COMMAND ${Java_JAR_EXECUTABLE} cf weir-${weir_VERSION}-javadoc.jar -C javadoc .)
