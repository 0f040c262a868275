#include "protocol/collector/activity.h"

#include <ranges>

namespace grove {
namespace {

constexpr std::uint32_t rate_span_s = 3;

SensorSet set_of(const boost::dynamic_bitset<>& bits) {
  // A range begins or ends wherever a bit differs from the one before it.
  const boost::dynamic_bitset<> edges = bits ^ (bits << 1);
  SensorSet sensors;
  for (std::size_t first = edges.find_first(); first < edges.size();) {
    const std::size_t end = std::min(edges.find_next(first), edges.size());
    sensors.append({static_cast<SensorId>(first), static_cast<SensorId>(end)});
    first = edges.find_next(end);
  }
  return sensors;
}

}  // namespace

void Activity::begin_entry(Micros unix_time, const Ledger& ledger) {
  const auto entry_s = static_cast<std::uint32_t>(unix_time / second);
  if (entry_s == present_s_) return;
  std::vector<FrontierRun> frontiers;
  ledger.for_each_cohort(
      [&](const Cohort& cohort) { frontiers.push_back({cohort.sensors.end, ledger.frontier(cohort)}); });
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
  const SensorSet all_heard = set_of(heard_);
  std::span<const SensorRange> heard = all_heard.ranges();
  SensorId sensor = 0;
  for (const auto& [end, frontier] : frontiers) {
    while (sensor < end) {
      if (run->end == sensor) ++run;
      if (!heard.empty() && heard.front().end == sensor) heard = heard.subspan(1);
      const SensorRange next_heard = heard.empty() ? SensorRange{end, end} : heard.front();
      const bool was_heard = next_heard.first <= sensor;
      sensor = std::min({end, run->end, was_heard ? next_heard.end : next_heard.first});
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

std::vector<SensorId> Activity::ends_of_alike() const {
  std::vector<SensorId> of_heard;
  for (const SensorSet heard = set_of(heard_); const SensorRange range : heard.ranges())
    of_heard.insert(of_heard.end(), {range.first, range.end});
  std::vector<SensorId> ends;
  std::ranges::set_union(of_heard, runs_ | std::views::transform(&Run::end), std::back_inserter(ends));
  ends.push_back(max_sensor_ids);
  return ends;
}

void Activity::save(ByteWriter& out) const { encode_all(out, runs_, present_s_, set_of(heard_)); }

void Activity::load(ByteReader& in) {
  *this = {};
  for (const Run& run : decoded<std::vector<Run>>(in)) {
    require_format(run.end > (runs_.empty() ? 0 : runs_.back().end) && run.end <= max_sensor_ids,
                   "a checkpoint has the sensors' histories out of order");
    append(run.end, run.history);
  }
  decode(in, present_s_);
  const auto heard = decoded<SensorSet>(in);
  heard_.resize(heard.end_id());
  for (const SensorRange range : heard.ranges()) heard_.set(range.first, range.end - range.first, true);
}

}  // namespace grove
