#include "gateway/spool/held_sensor.h"

#include <algorithm>

#include "base/assert.h"

namespace grove::gateway {

HoldTimeline::Outcome HeldSensor::add(const Value& given, HoldTimeline::Earlier earlier) {
  const auto scale = static_cast<std::uint64_t>(std::ranges::find(metrics, given.metric) - metrics.begin());
  if (scale == metrics.size()) metrics.push_back(given.metric);
  GROVE_ASSERT(scale < no_reading >> steps_bits);
  HoldTimeline::Value value = given.value;
  value.steps |= scale << steps_bits;
  return timeline.add(value, earlier);
}

HoldTimeline::Outcome HeldSensor::apply(const Event& event) {
  using enum HoldTimeline::Earlier;
  if (const auto* const value = std::get_if<Value>(&event)) return add(*value, gives_way);
  if (const auto* const follower = std::get_if<Follower>(&event)) return add(*follower, keeps_round);
  if (const auto* const end = std::get_if<HoldTimeline::End>(&event)) timeline.end(*end);
  if (const auto* const counted = std::get_if<Counted>(&event)) timeline.count_report(counted->has_cell);
  if (const auto* const answered = std::get_if<Answered>(&event)) timeline.answer(answered->round);
  if (const auto* const closed = std::get_if<Closed>(&event)) timeline.close_before(closed->below);
  if (const auto* const begun = std::get_if<Begun>(&event)) held_from = begun->from;
  return HoldTimeline::Outcome::held;
}

}  // namespace grove::gateway
