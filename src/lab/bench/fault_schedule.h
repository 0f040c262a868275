#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/cluster/fault.h"
#include "lab/load/board.h"

namespace grove::bench {

// Stands where a fault has a name, and is filled in when the fault is due.
namespace target {
inline constexpr std::string_view busiest_relay = "<busiest-relay>";
inline constexpr std::string_view leader = "<leader>";
inline constexpr std::string_view follower = "<follower>";
inline constexpr std::string_view all_replicas = "<replicas>";
inline constexpr std::string_view relay = "<relay>";
inline constexpr std::string_view tenth_of_relays = "<tenth-of-relays>";
inline constexpr std::string_view building = "<building>";
inline constexpr std::string_view link = "<link>";
inline constexpr std::string_view segment = "<segment>";
inline constexpr std::string_view twentieth_of_gateways = "<twentieth-of-gateways>";
}  // namespace target

using SourceFault = load::FaultNotice::SourceFault;

struct ScheduledFault {
  Micros at = 0;                // From the end of the warm-up.
  std::optional<Micros> lasts;  // Otherwise it is undone when the sources stop offering.
  lab::Fault fault;             // Of a source's fault, only `a` is used.
  SourceFault source_fault = SourceFault::none;

  bool operator==(const ScheduledFault&) const = default;
};

using FaultSchedule = std::vector<ScheduledFault>;  // In order of time.

std::string to_string(const lab::Fault& fault, SourceFault source_fault);

// Lines such as `5 kill <leader> for 3`: see docs/dev/benchmarking.md. Throws UserError naming the line.
FaultSchedule parse_schedule(std::string_view text);

struct RandomFaults {
  std::uint64_t seed = 0;
  Micros length = 0;
  Micros mean_gap = 0;
  bool kernel_links = false;
  unsigned replicas = 3;
};
FaultSchedule draw_schedule(const RandomFaults& wanted);

}  // namespace grove::bench
