grove_module(sim_flow grove_sim)
link_libraries(grove_sim_flow)

# Not a test yet: about one seed in 25 misses its targets. journal/measured-load.md has the causes.
add_executable(grove-sim-flow main.cpp)
