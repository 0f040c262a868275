grove_module(sim_repair grove_sim)
link_libraries(grove_sim_repair)

# Not a test yet: many seeds miss its targets for waits. journal/repair-waits.md has the causes.
add_executable(grove-sim-repair main.cpp)
add_executable(grove-sim-lost-packets lost_packets_main.cpp)

add_executable(grove-sim-false-alarms false_alarms_main.cpp)
add_test(NAME sim_false_alarms COMMAND grove-sim-false-alarms 1 16)

add_executable(grove-sim-slow-parts slow_parts_main.cpp)
add_test(NAME sim_slow_parts COMMAND grove-sim-slow-parts 0 44)

change_line(local_surveys protocol/collector/epochs.cpp "> most_nodes_surveyed_whole" "> 0")
add_variant(repair_with_local_surveys local_surveys)
