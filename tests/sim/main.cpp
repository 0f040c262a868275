#include "sim/command.h"
#include "sim/scenario.h"

int main(int argc, char** argv) { return grove::sim::run_command(grove::sim::run_scenario, argc, argv); }
