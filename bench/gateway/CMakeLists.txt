add_executable(parse_rate parse_rate.cpp)
target_link_libraries(parse_rate PRIVATE grove_gateway)
