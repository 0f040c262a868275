#include <spdlog/spdlog.h>

#include <cstdlib>

#include "sim/command.h"
#include "sim_gateway/gateway_scenario.h"
#include "sim_gateway/tally.h"

int main(int argc, char** argv) {
  constexpr unsigned long seeds_that_reach_everything = 300;
  const bool runs_many = argc == 3;
  spdlog::set_level(runs_many ? spdlog::level::off : spdlog::level::warn);
  spdlog::set_pattern("%v");  // With the time of day, no two stories would be equal.
  const int status = grove::sim::run_command(grove::sim::run_gateway_scenario, argc, argv);
  if (status != 0 || !runs_many) return status;
  const bool is_plain = std::strtoull(argv[1], nullptr, 10) >= grove::sim::first_plain_seed;
  const auto last = is_plain ? grove::sim::Sight::last_of_plain_runs : grove::sim::Sight::last;
  return grove::sim::print_tallies(last) || std::strtoul(argv[2], nullptr, 10) < seeds_that_reach_everything
             ? 0
             : 1;
}
