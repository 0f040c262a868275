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
  using grove::sim::Sight;
  const std::uint64_t seed = std::strtoull(argv[1], nullptr, 10);
  const Sight first = seed >= grove::sim::first_restoring_seed ? Sight::courier : Sight::first_of_other_runs;
  const Sight last = seed >= grove::sim::first_plain_seed ? Sight::last_of_plain_runs : Sight::last;
  return grove::sim::print_tallies(first, last) ||
                 std::strtoul(argv[2], nullptr, 10) < seeds_that_reach_everything
             ? 0
             : 1;
}
