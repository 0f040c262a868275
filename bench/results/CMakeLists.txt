add_executable(results_bench results_bench.cpp)
set_target_properties(results_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_include_directories(results_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(results_bench PRIVATE grove_api)
