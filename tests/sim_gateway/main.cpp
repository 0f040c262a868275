#include "sim/command.h"
#include "sim_gateway/gateway_scenario.h"

int main(int argc, char** argv) {
  return grove::sim::run_command(grove::sim::run_gateway_scenario, argc, argv);
}
