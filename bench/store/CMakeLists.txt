find_package(CLI11 REQUIRED)

add_executable(store_bench store_bench.cpp)
target_include_directories(store_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(store_bench PRIVATE grove_store CLI11::CLI11)
set_target_properties(store_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
