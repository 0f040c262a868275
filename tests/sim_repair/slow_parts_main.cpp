#include "sim/command.h"
#include "sim_repair/slow_parts_scenario.h"

int main(int argc, char** argv) {
  return grove::sim::run_command(grove::sim::run_slow_parts_scenario, argc, argv);
}
