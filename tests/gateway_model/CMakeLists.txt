# It runs none of the product's code, so it is not among the tests that the sanitizers repeat.
find_package(absl REQUIRED)
add_executable(gateway_model_test model_test.cpp roster_model.cpp seat_model.cpp)
set_target_properties(gateway_model_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(gateway_model_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gateway_model_test PRIVATE GTest::gmock GTest::gtest_main fmt::fmt absl::flat_hash_set)
add_test(NAME roster_model COMMAND gateway_model_test --gtest_filter=Rosters.*)
add_test(NAME seat_model COMMAND gateway_model_test --gtest_filter=Seats.*)
