#include "sim/command.h"
#include "sim_portfolio/portfolio_scenario.h"

int main(int argc, char** argv) {
  return grove::sim::run_command(grove::sim::run_portfolio_scenario, argc, argv);
}
