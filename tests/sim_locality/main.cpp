#include "sim/command.h"
#include "sim_locality/locality_scenario.h"

int main(int argc, char** argv) {
  return grove::sim::run_command(grove::sim::run_locality_scenario, argc, argv);
}
