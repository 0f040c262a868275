#include "sim_gateway/tally.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <atomic>

namespace grove::sim {
namespace {

constexpr std::array names{"copies that a courier delivered",
                           "connections that lost PUBACKs",
                           "redeliveries",
                           "takeovers within 10 s",
                           "lost machines",
                           "old disks",
                           "moments in which a partner's word let a host serve",
                           "moments in which a host served before it had read its backlog",
                           "retirements",
                           "copies that a retirement kept",
                           "undelivered readings",
                           "restores",
                           "edits that came back with their dates",
                           "edits that came back without",

                           "moves between gateways",
                           "merges",
                           "splits",
                           "Sparkplug births",
                           "demanded repeats",
                           "readings of direct senders",
                           "waves",
                           "supplements",
                           "faults of over 30 s",
                           "full disks",
                           "reserves that served"};
static_assert(names.size() == static_cast<std::size_t>(Sight::last) + 1);

std::array<std::atomic<std::uint64_t>, names.size()> counts;

}  // namespace

void tally(Sight sight, std::uint64_t count) {
  if (count > 0) counts.at(static_cast<std::size_t>(sight)) += count;
}

bool print_tallies(Sight first, Sight last) {
  for (std::size_t index = 0; index < names.size(); ++index)
    fmt::print("{:12} {}\n", counts.at(index).load(), names.at(index));
  return std::all_of(counts.begin() + static_cast<std::ptrdiff_t>(first),
                     counts.begin() + static_cast<std::ptrdiff_t>(last) + 1,
                     [](const auto& count) { return count > 0; });
}

}  // namespace grove::sim
