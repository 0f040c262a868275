#include "clients/send/holds.h"

#include <utility>

namespace grove::send {

bool Holds::add(const Entry& entry, Micros offset, Micros period) {
  if (entry.refusal) {
    end(entry.sensor, offset);
    return false;
  }
  const HeldValue::Moment at{dispatcher_.open_round(), offset};
  Held& held = values_[entry.sensor];
  const bool is_first = !held.value || held.value->at.round < at.round;
  if (!is_first && (at < held.value->at || (at == held.value->at && entry.steps == held.value->steps)))
    return false;
  refuse_if_waiting(entry.sensor, held);
  held.value = HeldValue::of(at, entry.steps, campus_.sensors[entry.sensor].hold, period);
  if (held.ended_at && at < *held.ended_at) held.value->stale_from = at.round + 1;
  held.awaits_round = !is_first || !dispatcher_.add(entry.sensor, entry.steps, false);
  next_round_ = std::min(next_round_, at.round);
  return true;
}

void Holds::end(SensorId sensor, Micros offset) {
  const HeldValue::Moment at{dispatcher_.open_round(), offset};
  Held& held = values_[sensor];
  held.ended_at = std::max(held.ended_at.value_or(at), at);
  if (held.value && held.value->at <= at) held.value->stale_from = std::min(held.value->stale_from, at.round);
}

void Holds::fill() {
  const Round open = dispatcher_.open_round();
  if (next_round_ > open) return;
  next_round_ = no_round;
  for (auto& [sensor, held] : values_) {
    if (!held.value) continue;
    if (held.value->at.round < open && open < held.value->stale_from) repeat(sensor, held);
    if (open + 1 < held.value->stale_from) {
      next_round_ = open + 1;
    } else {
      refuse_if_waiting(sensor, held);
    }
  }
}

void Holds::repeat(SensorId sensor, Held& held) {
  const bool is_repeat = !held.awaits_round;
  if (is_repeat && report_.has_refused_held(sensor)) return;
  if (!dispatcher_.add(sensor, held.value->steps, is_repeat)) return;
  if (is_repeat) report_.expect_repeat(sensor);
  held.awaits_round = false;
}

void Holds::finish() {
  fill();
  for (auto& [sensor, held] : values_) refuse_if_waiting(sensor, held);
  values_.clear();
}

void Holds::refuse_if_waiting(SensorId sensor, Held& held) {
  if (!std::exchange(held.awaits_round, false)) return;
  report_.print(static_cast<std::int64_t>(held.value->at.round), Report::label(campus_.sensors[sensor].name),
                Verdict::duplicate);
}

void mark_ends_of_holds(std::span<Entry> entries, const Campus& campus, Span right_times) {
  struct Rows {
    Moment first = 0;
    Entry* latest = nullptr;
    bool follows_wrong_time = false;
    std::vector<Entry*> before_wrong_times;
    std::vector<Entry*> after_wrong_times;
  };
  std::map<SensorId, Rows> by_sensor;
  for (Entry& entry : entries) {
    if (!entry.known() || campus.sensors[entry.sensor].hold == 0) continue;
    Rows& rows = by_sensor[entry.sensor];
    const bool is_wrong = entry.moment < right_times.first || entry.moment > right_times.last;
    if (std::exchange(rows.follows_wrong_time, is_wrong) != is_wrong)
      is_wrong ? rows.before_wrong_times.push_back(rows.latest) : rows.after_wrong_times.push_back(&entry);
    if (is_wrong) continue;
    if (rows.latest == nullptr) rows.first = entry.moment;
    rows.latest = &entry;
  }
  for (const auto& [sensor, rows] : by_sensor) {
    const bool is_newest_first = rows.latest != nullptr && rows.latest->moment < rows.first;
    for (Entry* const entry : is_newest_first ? rows.after_wrong_times : rows.before_wrong_times) {
      if (entry != nullptr) entry->ends_hold = true;
    }
  }
}

}  // namespace grove::send
