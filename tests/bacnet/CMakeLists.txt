grove_test(bacnet grove_discover)
target_sources(bacnet_test PRIVATE ../fuzz/mutation.cpp)
