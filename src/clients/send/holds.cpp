#include "clients/send/holds.h"

namespace grove::send {

bool Holds::add(const Entry& entry, Micros offset, Micros period) {
  const HeldValue::Moment at{dispatcher_.open_round(), offset};
  HeldValue& value = values_[entry.sensor];
  if (entry.refusal) {
    value.end(at);
    return false;
  }
  next_round_ = std::min(next_round_, at.round);
  return value.add(HeldValue::report(at, entry.steps, campus_.sensors[entry.sensor].hold, period)) ==
         HeldValue::Outcome::held;
}

void Holds::fill(bool with_repeats) {
  const Round open = dispatcher_.open_round();
  if (next_round_ > open) return;
  next_round_ = no_round;
  for (auto& entry : values_) {
    const SensorId sensor = entry.first;
    if (with_repeats || entry.second.waiting_reports() > 0) {
      entry.second.take(
          {open, open + 1},
          [&](Round, std::uint64_t steps, bool is_repeat) {
            if (is_repeat && report_.has_refused_held(sensor)) return false;
            if (!dispatcher_.add(sensor, steps, is_repeat)) return false;
            if (is_repeat) report_.expect_repeat(sensor);
            return true;
          },
          [&](const HeldValue::Report& lost) { report_lost(sensor, lost); });
    }
    next_round_ = std::min(next_round_, entry.second.next_round());
  }
}

void Holds::finish() {
  fill();
  for (const auto& [sensor, value] : std::exchange(values_, {})) {
    if (value.waiting_reports() > 0) report_lost(sensor, value.reports().back());
  }
}

void Holds::report_lost(SensorId sensor, const HeldValue::Report& lost) {
  report_.print(static_cast<std::int64_t>(lost.at.round), Report::label(campus_.sensors[sensor].name),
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
