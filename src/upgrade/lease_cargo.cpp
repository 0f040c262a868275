#include "upgrade/lease_cargo.h"

namespace grove::upgrade {
namespace {

using old::Amendment;

// A repeat in no rounds only uses up a number.
Addition nothing_for(const old::Reading& reading) {
  return {{reading.round, reading.round}, no_reading, reading.position, Addition::Kind::repeat};
}

// A cell that the log cannot have is written once: with its last value, in the place of its first. Any other
// is amended step by step, since the log may have any of the steps.
class AmendedCells {
 public:
  AmendedCells(const std::deque<old::Reading>& supplements, const CanWithdraw& can_withdraw) {
    for (const old::Reading& reading : supplements) {
      if (reading.amendment == Amendment::none) continue;
      Cell& cell = cells_[{reading.round, reading.position}];
      cell.last = &reading;
      cell.is_fixed |= withdraws(reading) && !can_withdraw(reading);
    }
  }

  // Give it all readings in the order of sending. Returns what to send in this one's place.
  Addition addition_for(const old::Reading& reading, bool may_be_sent, std::vector<old::Reading>& displaced) {
    Addition addition = Addition::reading(reading.round, reading.position, reading.steps);
    const auto found = cells_.find({reading.round, reading.position});
    if (found == cells_.end()) return addition;
    Cell& cell = found->second;
    const bool is_first = !std::exchange(cell.is_begun, true) && !withdraws(reading);
    cell.is_written_once |= is_first && !may_be_sent;
    if (cell.is_written_once) {
      addition.steps = cell.last->steps;
      return is_first && !withdraws(*cell.last) ? addition : nothing_for(reading);
    }
    const bool is_last = &reading == cell.last;
    if (is_first && (is_last || cell.is_fixed || reading.amendment == Amendment::none)) return addition;
    if (cell.is_fixed) {
      if (!reading.is_repeat) displaced.push_back(reading);
      return nothing_for(reading);
    }
    addition.kind = is_last && !withdraws(reading) ? Addition::Kind::replacement : Addition::Kind::repeat;
    if (!addition.has_verdict()) addition.steps += withdraws(reading) ? Repeat::withdrawn : Repeat::revocable;
    return addition;
  }

 private:
  struct Cell {
    const old::Reading* last = nullptr;
    bool is_fixed = false;  // What the log has must stand.
    bool is_begun = false;
    bool is_written_once = false;
  };

  static bool withdraws(const old::Reading& reading) { return reading.amendment == Amendment::withdrawal; }

  std::map<std::pair<Round, std::uint32_t>, Cell> cells_;
};

}  // namespace

LeaseCargo cargo_of(const old::SpooledLease& lease, std::size_t sent_supplements,
                    const CanWithdraw& can_withdraw) {
  LeaseCargo cargo;
  AmendedCells amended(lease.supplements, can_withdraw);
  const auto add_strip = [&](Round start, std::span<const old::RowReading> strip) {
    std::vector steps(gateway::block_rows, no_reading);
    for (const auto& [row, reading] : strip)
      steps[row - start] =
          amended.addition_for(reading, row < lease.progress.passed_below, cargo.displaced).steps;
    const auto& [row, reading] = strip.front();
    cargo.rows.add({reading.position, row - reading.round}, row, std::span(steps).subspan(row - start));
  };
  lease.rows.for_each_strip(add_strip);
  lease.lost_rows.for_each_strip(add_strip);
  for (const old::Reading& reading : lease.supplements)
    cargo.additions.push_back(
        amended.addition_for(reading, cargo.additions.size() < sent_supplements, cargo.displaced));
  return cargo;
}

}  // namespace grove::upgrade
