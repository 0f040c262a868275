#include "protocol/collector/activity.h"

namespace grove {
namespace {

constexpr std::uint32_t rate_span_s = 3;

}  // namespace

void Activity::begin_entry(Micros unix_time, const Ledger& ledger) {
  const auto entry_s = static_cast<std::uint32_t>(unix_time / second);
  if (entry_s == present_s_) return;
  std::vector<FrontierRun> frontiers;
  ledger.for_each_cohort(
      [&](SensorRange cohort) { frontiers.push_back({cohort.end, ledger.frontier(cohort.first)}); });
  begin_second(entry_s, frontiers);
}

void Activity::append(SensorId end, const History& history) {
  if (runs_.empty() || runs_.back().history != history) runs_.push_back({end, history});
  runs_.back().end = end;
}

void Activity::begin_second(std::uint32_t entry_s, std::span<const FrontierRun> frontiers) {
  if (present_s_ == 0) present_s_ = entry_s;
  append(max_sensor_ids, {.added_s = present_s_, .moved_s = present_s_});
  const std::vector<Run> before = std::exchange(runs_, {});
  runs_.reserve(before.size());
  auto run = before.begin();
  SensorId sensor = 0;
  for (const auto& [end, frontier] : frontiers) {
    while (sensor < end) {
      if (run->end == sensor) ++run;
      const bool was_heard = is_heard(sensor);
      while (sensor < std::min(end, run->end) && is_heard(sensor) == was_heard) ++sensor;
      History history = with_present_second(run->history, frontier, was_heard);
      // A new leader's clock may be behind, and a time in the future would hide a silence.
      for (std::uint32_t* time_s : {&history.added_s, &history.moved_s, &history.heard_s})
        *time_s = std::min(*time_s, entry_s);
      append(sensor, history);
    }
  }
  heard_.reset();
  present_s_ = entry_s;
  std::erase_if(heard_rounds_,
                [&](const auto& one) { return one.first > entry_s || one.first + rate_span_s < entry_s; });
}

void Activity::on_partial(const Partial& partial) {
  // The rows that carry a wave do not name its sensors as silent.
  if (partial.shift != 0) return;
  const SensorSet& sensors = partial.cover->sensors;
  heard_.resize(std::max<std::size_t>(heard_.size(), sensors.end_id()));
  unheard_.clear();
  for_each_skip(partial, [&](const Skip& skip) {
    if (skip.end - skip.first == partial.round_count() && !heard_[skip.sensor])
      unheard_.push_back(skip.sensor);
  });
  for (const SensorRange& range : sensors.ranges()) heard_.set(range.first, range.end - range.first, true);
  for (const SensorId sensor : unheard_) heard_.reset(sensor);
  if (has_reading(partial)) heard_rounds_[present_s_].add(partial.rounds);
}

void Activity::on_repeats(std::span<const SensorId> sensors, const RoundSet& rounds) {
  if (sensors.empty()) return;
  heard_.resize(std::max<std::size_t>(heard_.size(), std::ranges::max(sensors) + 1));
  for (const SensorId sensor : sensors) heard_.set(sensor);
  heard_rounds_[present_s_].add_all(rounds);
}

double Activity::rounds_heard_per_s(Micros now) const {
  RoundSet rounds;
  for (const auto& [time_s, heard] : heard_rounds_) {
    if (time_s + rate_span_s < now / second) continue;
    for (const RoundRange range : heard.ranges()) rounds.add(range);
  }
  return static_cast<double>(rounds.size()) / rate_span_s;
}

Activity::History Activity::with_present_second(History history, Round frontier, bool is_heard) const {
  if (std::exchange(history.frontier, frontier) != frontier) history.moved_s = present_s_;
  if (!is_heard) return history;
  if (history.heard_s != 0 && history.heard_s < present_s_) {
    std::shift_right(history.gaps_s.begin(), history.gaps_s.end(), 1);
    history.gaps_s.front() = static_cast<std::uint16_t>(
        std::min<std::uint32_t>(present_s_ - history.heard_s, std::numeric_limits<std::uint16_t>::max()));
  }
  history.heard_s = history.moved_s = present_s_;
  return history;
}

Activity::Record Activity::of(SensorId sensor, Round frontier) const {
  const auto run = std::ranges::upper_bound(runs_, sensor, {}, &Run::end);
  const History history = with_present_second(
      run != runs_.end() ? run->history : History{.added_s = present_s_, .moved_s = present_s_}, frontier,
      is_heard(sensor));
  Record record{.added_at = history.added_s * second, .moved_at = history.moved_s * second};
  if (history.heard_s != 0) record.heard_at = history.heard_s * second;
  // The second longest: one outage does not pass for a habit, and a device that reports in bursts has one.
  auto longest = history.gaps_s;
  std::ranges::sort(longest, std::greater());
  if (longest[0] != 0) record.usual_gap = (longest[1] != 0 ? longest[1] : longest[0]) * second;
  return record;
}

void Activity::save(ByteWriter& out) const {
  SensorSet heard;
  for (SensorId sensor = 0; sensor < heard_.size(); ++sensor) {
    if (heard_[sensor]) heard.append(sensor);
  }
  out.number(runs_.empty() ? 0 : runs_.back().end);
  Bytes bytes;
  for (SensorId sensor = 0; const auto& [end, history] : runs_) {
    bytes.clear();
    ByteWriter one(bytes);
    encode(one, history);
    for (; sensor < end; ++sensor) out.raw(bytes);
  }
  encode(out, present_s_);
  encode(out, heard);
}

void Activity::load(ByteReader& in) {
  *this = {};
  const auto sensor_count = in.number<SensorId>(max_sensor_ids);
  for (SensorId sensor = 0; sensor < sensor_count; ++sensor) append(sensor + 1, decoded<History>(in));
  decode(in, present_s_);
  const auto heard = decoded<SensorSet>(in);
  heard_.resize(heard.end_id());
  heard.for_each([&](SensorId sensor) { heard_.set(sensor); });
}

}  // namespace grove
