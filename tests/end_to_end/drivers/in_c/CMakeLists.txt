# A project that has not enabled C++.
cmake_minimum_required(VERSION 3.25)
project(driver LANGUAGES C)
find_package(weir REQUIRED)
add_executable(driver driver.c)
target_link_libraries(driver PRIVATE weir::client)
