# Needs a running cluster, so tests/e2e/senders/test_cpp_client.py runs it.
add_executable(feed_test feed_test.cpp)
set_target_properties(feed_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(feed_test PRIVATE Grove::client GTest::gmock GTest::gtest_main)
