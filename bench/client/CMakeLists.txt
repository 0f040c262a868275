add_executable(client_bench client_bench.cpp)
set_target_properties(client_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(client_bench PRIVATE Grove::client fmt::fmt)
