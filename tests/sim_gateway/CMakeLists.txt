grove_module(sim_gateway grove_sim grove_contract grove_gateway_mqtt grove_model_broker grove_results)
link_libraries(grove_sim_gateway)

add_executable(grove-sim-gateway main.cpp)
