grove_module(sim_repair grove_sim)
link_libraries(grove_sim_repair)

add_executable(grove-sim-repair main.cpp)
