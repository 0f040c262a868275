grove_module(forked_relays grove_net)

# Not installed: it only helps where one machine runs hundreds of relays.
add_executable(grove-lab-relays main.cpp)
target_link_libraries(grove-lab-relays PRIVATE grove_forked_relays grove_relay_process)
target_link_options(grove-lab-relays PRIVATE LINKER:--gc-sections)
