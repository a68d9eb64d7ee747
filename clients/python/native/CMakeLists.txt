# The extension module weir._native. setup.py asks for it with -DWEIR_PYTHON=ON.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

add_library(weir_python MODULE mailbox.cpp module.cpp request.cpp)
target_link_libraries(weir_python PRIVATE weir_client pybind11::headers Python::Module)
set_target_properties(weir_python PROPERTIES PREFIX "" OUTPUT_NAME _native CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# Our copy of OpenSSL must not be taken for the one that Python's ssl module loads.
target_link_options(weir_python PRIVATE LINKER:--exclude-libs,ALL)
