#include "protocol/ledger/unheard.h"

#include "model/campus/patterns.h"

namespace grove {
namespace {

RoundRange only(SensorId sensor) { return {sensor, Round{sensor} + 1}; }

}  // namespace

void Unheard::await_all(const Campus& campus) {
  lacks_lost_log_ = true;
  given_up_.clear();
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (!campus.sensors[id].retired()) ids_.add(only(id));
  }
  for (const auto& [segment, count] : gateway_counts(campus)) with_named_gateway_.insert(segment);
}

void Unheard::await_lost_ids(SensorRange ids, const Campus& campus, const Namesakes& namesakes) {
  if (!lacks_lost_log_) return;
  const auto named = gateway_counts(campus);
  for (SensorId id = ids.first; id < ids.end; ++id) {
    const SegmentId segment = campus.sensors[id].segment;
    if (campus.sensors[id].retired() || given_up_.contains(segment)) continue;
    bool is_settled = false;
    namesakes.for_each(id, [&](SensorId former) {
      is_settled |= former < ids.first && campus.sensors[former].segment == segment;
    });
    // Then the former id stands for it.
    if (is_settled) continue;
    ids_.add(only(id));
    if (named.contains(segment)) with_named_gateway_.insert(segment);
  }
}

void Unheard::await_segment(SegmentId segment, const Campus& campus) {
  for (const SensorId id : campus.segments[segment].sensors) ids_.add(only(id));
  with_named_gateway_.insert(segment);
}

void Unheard::hear(SensorId sensor, const Namesakes& namesakes) {
  namesakes.for_all(sensor, [&](SensorId id) { ids_.remove(only(id)); });
}

void Unheard::give_up(const SensorSet& sensors) {
  for (const SensorRange range : sensors.ranges()) ids_.remove({range.first, range.end});
}

bool Unheard::has_any(const SensorSet& sensors) const {
  return std::ranges::any_of(sensors.ranges(),
                             [&](SensorRange range) { return ids_.overlaps({range.first, range.end}); });
}

}  // namespace grove
