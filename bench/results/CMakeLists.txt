find_package(SQLite3 REQUIRED)

add_executable(results_bench results_bench.cpp)
target_include_directories(results_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(results_bench PRIVATE grove_api)

add_executable(row_store_bench row_store_bench.cpp)
target_link_libraries(row_store_bench PRIVATE SQLite::SQLite3 fmt::fmt)

set_target_properties(results_bench row_store_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
