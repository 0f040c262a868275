#include "sim/command.h"
#include "sim_flow/flow_scenario.h"

int main(int argc, char** argv) { return grove::sim::run_command(grove::sim::run_flow_scenario, argc, argv); }
