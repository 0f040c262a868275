#include "gateway/admission/arrears.h"

#include <fmt/core.h>

namespace grove::gateway {
namespace {

constexpr Micros least_told = 5 * second;
// On full links rows wait for the slowest logger, and those usually flush within 10 s.
constexpr Micros least_problem = 20 * second;

}  // namespace

std::optional<Trouble> arrears_of(const Spool& spool, Micros unix_time) {
  Micros behind = 0;
  spool.for_each_lease([&](const SpooledLease& lease) {
    behind = std::max(behind, lease.supplement_wait());
    const RoundClock& clock = spool.collector()->clock;
    const Round ended = clock.round_at(unix_time);
    if (const Round oldest = lease.rows().next_row(0); oldest < ended)
      behind = std::max(behind, static_cast<Micros>(ended - 1 - oldest) * clock.period);
  });
  if (behind < least_told) return std::nullopt;
  return Trouble{
      "behind_s", static_cast<std::uint64_t>(behind / second),
      fmt::format("is {} s behind, with {} readings in its spool", behind / second, spool.reading_count()),
      behind >= least_problem};
}

std::optional<Trouble> arrears_of(const ClockDoubt& doubt) {
  if (!doubt.is_worth_telling()) return std::nullopt;
  return Trouble{
      "clock_doubt_s", static_cast<std::uint64_t>(doubt.wait_left / second),
      fmt::format("doubts a leap of the clocks by {} s, so it seals new rounds in {} s at the earliest",
                  doubt.leap / second, doubt.wait_left / second)};
}

}  // namespace grove::gateway
