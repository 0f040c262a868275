add_executable(transport_bench transport_bench.cpp)
target_link_libraries(transport_bench PRIVATE grove_net)

pkg_check_modules(LIBUV REQUIRED IMPORTED_TARGET libuv)
add_executable(loop_bench loop_bench.cpp)
target_link_libraries(loop_bench PRIVATE grove_net PkgConfig::LIBUV)

set_target_properties(transport_bench loop_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
