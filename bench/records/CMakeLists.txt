add_executable(records_bench main.cpp)
target_link_libraries(records_bench PRIVATE grove_moments fmt::fmt)
set_target_properties(records_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
