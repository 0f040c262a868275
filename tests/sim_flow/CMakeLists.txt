grove_module(sim_flow grove_sim)
link_libraries(grove_sim_flow)

add_executable(grove-sim-flow main.cpp)
add_test(NAME sim_flow COMMAND grove-sim-flow 1 40)
