#include "protocol/collector/unsent_rounds.h"

namespace grove {
namespace {

// A sender that is connected sends a round as it ends, and any edit of its sensors refuses what is on its
// way.
constexpr Micros live_delay = 2 * second;

bool awaits_sender(const Ledger& ledger, SensorId sensor) {
  const Lease* const last = ledger.leases().last_holder_of(sensor);
  // An import waits for every sensor. Otherwise an earlier edit may have given it this id since its last
  // upload.
  bool has_source = ledger.imports_history();
  ledger.namesakes()->for_all(sensor,
                              [&](SensorId id) { has_source |= ledger.leases().was_ever_leased(id); });
  return ledger.expected(sensor) && has_source && (last == nullptr || !last->binding);
}

}  // namespace

UnsentRounds rounds_closed_by(const SetCampus& edit, const Ledger& ledger, Micros unix_time) {
  UnsentRounds unsent;
  if (!ledger.goes_by_clock() && !ledger.imports_history()) return unsent;
  Ledger edited = ledger;
  if (!std::get<bool>(edited.apply(edit, unix_time))) return unsent;
  const Campus& next = *edit.campus;
  for (auto id = static_cast<SensorId>(ledger.frontiers().size()); id < next.sensors.size(); ++id) {
    edited.namesakes()->for_each(id, [&](SensorId former) {
      if (next.sensors[former].retired_in != next.version || !awaits_sender(ledger, former) ||
          &next.metric_of(former) == &next.metric_of(id))
        return;
      const Round first = ledger.closed_below(former);
      const Round on_their_way = ledger.leased(former) ? live_delay / next.round_period + 1 : 0;
      if (first + on_their_way >= edited.frontier(id)) return;
      unsent.sensors.push_back(former);
      unsent.first = std::min(unsent.first, first);
    });
  }
  return unsent;
}

}  // namespace grove
