#include "nodes/api/sensor_health.h"

#include <fmt/format.h>

#include <map>

#include "results/row_writer.h"

namespace grove {
namespace {

constexpr Micros missed_readings = 3;
// For a sensor with a source, until two readings have shown how often it reports.
constexpr Micros patience_without_habit = 120 * second;
// A gateway lets empty rounds trail the clock, in case a sender's next batch fills them.
constexpr Micros gateway_allowance = 15 * second;
// Gaps are known to the second, so less could be rounding.
constexpr Micros uneven_ratio = 4;

// A round is sent when it ends, and a failover or an election may delay it.
Micros least_patience(Micros round_period) { return 10 * second + 2 * round_period; }

// It had stopped before the outage, or has not come back since.
bool is_overdue(Micros moved_at, Micros patience, Micros now, Outage outage) {
  return now - moved_at > patience &&
         (outage.from - moved_at > patience || std::abs(now - outage.until) > patience);
}

Freshness freshness_of(const Activity::Record& record, std::size_t sensors, bool silent, Micros now) {
  Freshness one{.sensors = sensors, .silent = silent ? sensors : 0};
  if (record.heard_at) one.age = std::max<Micros>(0, now - *record.heard_at);
  if (!silent) one.span = std::max(record.usual_gap.value_or(0) * 5 / 4, one.age.value_or(0));
  return one;
}

// An edit of a metric gives its sensors new ids, and their last readings stay with the former ones.
void date_by_former_ids(const Campus& campus, std::span<const SensorId> retired, const Activity& activity,
                        Micros now, std::vector<Freshness>& series) {
  if (retired.empty()) return;
  std::map<std::pair<std::string_view, const Tags&>, std::vector<SeriesId>> unheard;
  const auto key_of = [&](SeriesId id) {
    return decltype(unheard)::key_type(campus.metrics[campus.series[id].metric].name,
                                       campus.series[id].group);
  };
  for (SeriesId id = 0; id < series.size(); ++id) {
    if (series[id].sensors != 0 && !series[id].age) unheard[key_of(id)].push_back(id);
  }
  for (const SensorId id : retired) {
    const auto heirs = unheard.find(key_of(campus.sensors[id].series));
    if (heirs == unheard.end()) continue;
    const Freshness former{.age = freshness_of(activity.of(id, 0), 1, true, now).age};
    for (const SeriesId heir : heirs->second) series[heir] += former;
  }
}

Micros stall_of(const View& view, std::span<const SensorStates::Run> awaited, Micros now) {
  if (view.present_end <= view.final_below || view.waiting_since == 0) return 0;
  const Micros open_for = now - view.waiting_since;
  const Micros ended_for = now - std::min(now, view.timeline->start_of(view.final_below + 1));
  Micros unexplained = open_for;
  for (const auto& [sensors, state] : awaited) {
    if (!state.bound) continue;
    unexplained = std::min(unexplained,
                           std::min(open_for, ended_for - std::min(now, state.lateness)) - gateway_allowance);
  }
  return std::max<Micros>(0, unexplained - least_patience(view.timeline->period));
}

// Calls visit(SensorRange, const SensorState&, const Activity::Record&) for runs whose sensors differ in
// nothing that health looks at.
template <class Visit>
void for_each_alike(std::span<const SensorId> alike_ends, const SensorStates& states,
                    const Activity& activity, Visit visit) {
  const std::vector<SensorId> same_record_ends = activity.ends_of_alike();
  auto same_record_end = same_record_ends.begin();
  auto alike_end = alike_ends.begin();
  for (const auto& [sensors, state] : states.runs()) {
    Activity::Record record;
    for (SensorId first = sensors.first; first < sensors.end;) {
      if (*alike_end == first) ++alike_end;
      if (first == sensors.first || *same_record_end <= first) record = activity.of(first, state.frontier);
      while (*same_record_end <= first) ++same_record_end;
      const SensorRange run{first, std::min({*alike_end, *same_record_end, sensors.end})};
      visit(run, state, record);
      first = run.end;
    }
  }
}

void append_ids(std::vector<SensorId>& ids, SensorRange sensors) {
  for (SensorId id = sensors.first; id < sensors.end; ++id) ids.push_back(id);
}

}  // namespace

Freshness& Freshness::operator+=(const Freshness& other) {
  sensors += other.sensors;
  silent += other.silent;
  if (other.age) age = std::min(age.value_or(never), *other.age);
  span = std::max(span, other.span);
  return *this;
}

Micros patience_with(const Activity::Record& record, bool leased, Micros round_period) {
  const Micros by_habit = record.usual_gap ? missed_readings * *record.usual_gap
                          : leased         ? patience_without_habit
                                           : 0;
  return std::max(by_habit, least_patience(round_period));
}

bool is_silent(const Activity::Record& record, bool leased, Micros round_period, Micros now) {
  if (!record.heard_at && !leased) return true;
  return now - record.heard_at.value_or(record.added_at) > patience_with(record, leased, round_period);
}

SensorHealth::SensorHealth(const View& view, std::span<const SensorId> alike_ends, const SensorStates& states,
                           const Activity& activity, Micros now, Outage outage)
    : series(view.campus().series.size()) {
  const Micros period = view.timeline->period;
  const Round present_round = view.timeline->first_round_at(now);
  std::map<SegmentId, Absence> absent;
  std::vector<UnevenSeries> rates(series.size());
  std::vector<SensorId> retired;  // The first of each run.
  for_each_alike(alike_ends, states, activity,
                 [&](SensorRange run, const SensorState& state, const Activity::Record& record) {
                   const Sensor& sensor = view.campus().sensors[run.first];
                   const std::size_t count = run.end - run.first;
                   if (sensor.retired()) retired.push_back(run.first);
                   if (sensor.retired() && !state.bound) return records.append(run.end, {});
                   records.append(run.end, record);
                   if (state.expected && state.closed_below <= view.final_below)
                     awaited.push_back({run, state});
                   // A gateway owes every round as it ends, but a clock that was put back leaves it ahead.
                   // Other sources hold nothing up until someone has gone past them.
                   const bool owes_rounds = state.bound ? state.frontier <= present_round
                                                        : state.expected && state.frontier < view.present_end;
                   const Micros patience = least_patience(period) + (state.bound ? gateway_allowance : 0);
                   const bool is_absent = owes_rounds && !state.is_kept_waiting &&
                                          is_overdue(record.moved_at, patience, now, outage);
                   if (is_absent) {
                     Absence& absence = absent[sensor.segment];
                     absence = {sensor.segment, absence.sensors + count, absence.bound || state.bound,
                                std::max(absence.since, record.moved_at),
                                std::min(absence.closed_below, state.closed_below)};
                   } else if (state.bound && !state.is_kept_waiting && state.closed_below < present_round) {
                     const Micros overdue = now - view.timeline->start_of(state.closed_below + 1) -
                                            std::min(now, state.lateness) - patience;
                     if (overdue > 0) unsealed[sensor.segment] = std::max(unsealed[sensor.segment], overdue);
                   }
                   if (sensor.retired()) return;
                   expected_count += state.expected ? count : 0;
                   const bool is_quiet = is_silent(record, state.leased && !is_absent, period, now);
                   if (is_quiet) append_ids(silent, run);
                   series[sensor.series] += freshness_of(record, count, is_quiet, now);
                   if (is_quiet || !record.usual_gap) return;
                   UnevenSeries& rate = rates[sensor.series];
                   rate = {sensor.series, std::min(rate.shortest_gap, *record.usual_gap),
                           std::max(rate.longest_gap, sensor.hold == 0 ? *record.usual_gap : 0)};
                 });
  std::ranges::copy_if(rates, std::back_inserter(uneven), [](const UnevenSeries& rate) {
    return rate.longest_gap / uneven_ratio >= rate.shortest_gap;
  });
  date_by_former_ids(view.campus(), retired, activity, now, series);
  stalled_for = stall_of(view, awaited, now);
  for (const Freshness& one : series) campus += one;
  for (const auto& [segment, absence] : absent) absences.push_back(absence);
  std::ranges::sort(absences, {}, [](const Absence& one) { return std::pair(one.since, one.segment); });
}

std::string cost_of_retiring(const Timeline& timeline, SegmentId segment, bool bound, Round closed_below) {
  const std::string& name = timeline.campus->segments[segment].name;
  const std::string from = fmt::format("round {} ({})", closed_below,
                                       time_text(timeline.start_of(closed_below) / second * second));
  return bound ? fmt::format(
                     "Retiring {} gives up every reading from {} on that its gateway has acknowledged "
                     "and not delivered. If the gateway returns, it writes them to a file.",
                     name, from)
               : fmt::format(
                     "Retiring these sensors of {} gives up their unsent readings from {} on, as those "
                     "rounds become final. None of them has been acknowledged.",
                     name, from);
}

}  // namespace grove
