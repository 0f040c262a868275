grove_module(sim grove_source grove_relay grove_collector grove_consensus grove_generate Threads::Threads)
target_include_directories(grove_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(grove-sim main.cpp)
target_link_libraries(grove-sim PRIVATE grove_sim)
add_test(NAME sim COMMAND grove-sim 1 3000)
