add_executable(etcd_bench main.cpp)
target_link_libraries(etcd_bench PRIVATE weir_deploy)
