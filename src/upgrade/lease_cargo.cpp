#include "upgrade/lease_cargo.h"

namespace grove::upgrade {
namespace {

using old::Amendment;

// A cell that was to be amended is written once instead: with its last value, in the place of its first.
class AmendedCells {
 public:
  explicit AmendedCells(const std::deque<old::Reading>& supplements) {
    for (const old::Reading& reading : supplements) {
      if (reading.amendment == Amendment::none) continue;
      old::Reading& last = cells_[{reading.round, reading.position}].last = reading;
      if (reading.amendment == Amendment::withdrawal) last.steps = no_reading;
    }
  }

  // Give it all readings in the order of sending. Returns what to send in this one's place, or no_reading.
  std::uint64_t steps_for(const old::Reading& reading, bool may_be_sent,
                          std::vector<old::Reading>& displaced) {
    const auto found = cells_.find({reading.round, reading.position});
    if (found == cells_.end()) return reading.steps;
    auto& [last, is_written, is_displaced] = found->second;
    const bool is_first = !std::exchange(is_written, true);
    const bool withdraws = reading.amendment == Amendment::withdrawal;
    const bool may_be_empty = withdraws && may_be_sent;
    const bool may_differ = is_first && (withdraws || may_be_sent) && last.steps != reading.steps;
    if ((may_be_empty || may_differ) && !last.is_repeat && !std::exchange(is_displaced, true))
      displaced.push_back(last);
    return is_first && !withdraws ? last.steps : no_reading;
  }

 private:
  struct Cell {
    old::Reading last;
    bool is_written = false;
    bool is_displaced = false;
  };

  std::map<std::pair<Round, std::uint32_t>, Cell> cells_;
};

}  // namespace

LeaseCargo cargo_of(const old::SpooledLease& lease, std::size_t sent_supplements) {
  LeaseCargo cargo;
  AmendedCells amended(lease.supplements);
  const auto add_strip = [&](Round start, std::span<const old::RowReading> strip) {
    std::vector steps(gateway::block_rows, no_reading);
    for (const auto& [row, reading] : strip)
      steps[row - start] = amended.steps_for(reading, row < lease.progress.passed_below, cargo.displaced);
    const auto& [row, reading] = strip.front();
    cargo.rows.add({reading.position, row - reading.round}, row, std::span(steps).subspan(row - start));
  };
  lease.rows.for_each_strip(add_strip);
  lease.lost_rows.for_each_strip(add_strip);
  for (const old::Reading& reading : lease.supplements) {
    const std::uint64_t steps =
        amended.steps_for(reading, cargo.additions.size() < sent_supplements, cargo.displaced);
    // A repeat in no rounds only uses up a number.
    const Addition nothing{
        {reading.round, reading.round}, no_reading, reading.position, Addition::Kind::repeat};
    cargo.additions.push_back(
        steps == no_reading ? nothing : Addition::reading(reading.round, reading.position, steps));
  }
  return cargo;
}

}  // namespace grove::upgrade
