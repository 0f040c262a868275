#include "sim/command.h"
#include "sim_repair/repair_scenario.h"

int main(int argc, char** argv) {
  return grove::sim::run_command(grove::sim::run_lost_packets_scenario, argc, argv);
}
