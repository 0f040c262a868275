grove_test(store grove_store)
target_sources(store_test PRIVATE ../fuzz/mutation.cpp)
target_compile_definitions(store_test PRIVATE STORE_OF_FORMAT_1="${CMAKE_CURRENT_SOURCE_DIR}/format_1")
if(CMAKE_CXX_FLAGS MATCHES "sanitize=thread")
  # The other tests have one thread.
  set_tests_properties(store PROPERTIES ENVIRONMENT GTEST_FILTER=*Threads*)
endif()
