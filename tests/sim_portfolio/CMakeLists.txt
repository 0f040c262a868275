grove_module(sim_portfolio grove_sim)
link_libraries(grove_sim_portfolio)

add_executable(grove-sim-portfolio main.cpp)
add_test(NAME sim_portfolio COMMAND grove-sim-portfolio 1 14)
add_test(NAME sim_portfolio_elections COMMAND grove-sim-portfolio 1000000000 5)
