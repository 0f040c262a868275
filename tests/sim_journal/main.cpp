#include "sim/command.h"
#include "sim_journal/journal_scenario.h"

int main(int argc, char** argv) {
  return grove::sim::run_command(grove::sim::run_journal_scenario, argc, argv);
}
