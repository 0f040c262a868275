#include "protocol/ledger/unheard.h"

namespace grove {
namespace {

RoundRange only(SensorId sensor) { return {sensor, Round{sensor} + 1}; }

}  // namespace

void Unheard::await_all(const Campus& campus) {
  lacks_lost_log_ = true;
  is_gate_closed_ = awaits_person() || !campus.gateways.empty();
  given_up_.clear();
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (!campus.sensors[id].retired()) ids_.add(only(id));
  }
}

void Unheard::await_lost_ids(SensorRange ids, const Campus& campus, const Namesakes& namesakes) {
  if (!lacks_lost_log_) return;
  is_gate_closed_ |= !campus.gateways.empty();
  for (SensorId id = ids.first; id < ids.end; ++id) {
    const SegmentId segment = campus.sensors[id].segment;
    if (campus.sensors[id].retired() || given_up_.contains(segment)) continue;
    bool is_settled = false;
    namesakes.for_each(id, [&](SensorId former) {
      const Sensor& was = campus.sensors[former];
      is_settled |=
          former < ids.first && was.segment == segment && was.retired_in >= campus.sensors[id].added_in;
    });
    // Then the former id stands for it.
    if (!is_settled) ids_.add(only(id));
  }
}

bool Unheard::awaits_person(SensorId sensor, const Namesakes& namesakes) const {
  bool found = false;
  if (awaits_person()) namesakes.for_all(sensor, [&](SensorId id) { found |= has(id); });
  return found;
}

void Unheard::hear_sender(SensorId sensor, const Namesakes& namesakes) {
  if (!is_gate_closed_) namesakes.for_all(sensor, [&](SensorId id) { ids_.remove(only(id)); });
}

void Unheard::give_up(const SensorSet& sensors) {
  for (const SensorRange range : sensors.ranges()) ids_.remove({range.first, range.end});
}

bool Unheard::has_any(const SensorSet& sensors) const {
  return std::ranges::any_of(sensors.ranges(),
                             [&](SensorRange range) { return ids_.overlaps({range.first, range.end}); });
}

}  // namespace grove
