grove_module(relay_process grove_deploy grove_net grove_relay)

add_executable(grove-relay main.cpp)
target_compile_definitions(grove-relay PRIVATE GROVE_VERSION="${PROJECT_VERSION}")
target_link_libraries(grove-relay PRIVATE grove_relay_process)
target_link_options(grove-relay PRIVATE LINKER:--gc-sections)
