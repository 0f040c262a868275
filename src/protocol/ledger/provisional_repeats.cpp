#include "protocol/ledger/provisional_repeats.h"

#include "model/moments/running_record.h"

namespace grove {
namespace {

Partial partial_of(const Campus& campus, SensorId sensor, RoundRange rounds, std::uint64_t steps) {
  SensorSet alone;
  alone.append(sensor);
  const Metric& metric = campus.metric_of(sensor);
  Partial partial{
      rounds, make_cover(std::move(alone), 0, {CoverSeries::of(campus.sensors[sensor].series, 1, metric)})};
  RunningRecord record;
  record.add(sensor, steps, metric.band_edges);
  pack_running_records(partial, [&](std::size_t, std::uint32_t) -> const RunningRecord& { return record; });
  return partial;
}

}  // namespace

template <class Edit>
void ProvisionalRepeats::edit(SensorId sensor, Edit change) {
  OfSensor& own = by_sensor_[sensor];
  firsts_.erase({own.runs.first_from(0), sensor});
  change(own);
  if (const Round first = own.runs.first_from(0); first != no_round) firsts_.emplace(first, sensor);
}

void ProvisionalRepeats::follow(const Supplement& supplement) {
  // One supplement may bring a repeat and take it back.
  std::set<std::pair<SensorId, Round>> cancelled;
  for (const RepeatCells& cells : supplement.withdrawn_repeats) {
    cells.sensors.for_each([&](SensorId sensor) {
      edit(sensor, [&](OfSensor& own) {
        for (Round round = cells.rounds.first; round < cells.rounds.end; ++round) {
          if (!own.runs.at(round)) cancelled.emplace(sensor, round);
          own.runs.erase(round);
        }
      });
    });
  }
  for (const RepeatCells& cells : supplement.provisional_repeats) {
    for (const auto& [sensor, steps] : cells.new_values) by_sensor_[sensor].last_steps = steps;
    cells.sensors.for_each([&](SensorId sensor) {
      edit(sensor, [&](OfSensor& own) {
        for (Round round = cells.rounds.first; round < cells.rounds.end; ++round) {
          if (own.last_steps != no_reading && !cancelled.contains({sensor, round}))
            own.runs.set(round, own.last_steps);
        }
      });
    });
  }
}

bool ProvisionalRepeats::has_all_of(const Supplement& supplement) const {
  bool has_all = true;
  for (const RepeatCells& cells : supplement.withdrawn_repeats) {
    cells.sensors.for_each([&](SensorId sensor) {
      const auto found = by_sensor_.find(sensor);
      for (Round round = cells.rounds.first; round < cells.rounds.end; ++round)
        has_all &= found != by_sensor_.end() && found->second.runs.at(round).has_value();
    });
  }
  return has_all;
}

Supplement ProvisionalRepeats::confirmation(const Campus& campus,
                                            const std::function<Round(SensorId)>& closed_below) const {
  Supplement made;
  std::size_t room = max_supplement_readings / 2;
  for (const auto& [first_round, sensor] : firsts_) {
    const RepeatRuns& runs = by_sensor_.at(sensor).runs;
    const Round closed = closed_below(sensor);
    for (Round first = first_round; first < closed && room > 0;) {
      const std::uint64_t steps = runs.at(first).value_or(0);
      const Round limit = std::min(closed, first + std::min<Round>(room, max_partial_rounds));
      Round end = first + 1;
      while (end < limit && runs.at(end) == steps) ++end;
      made.partials.push_back(partial_of(campus, sensor, {first, end}, steps));
      made.withdrawn_repeats.push_back({{first, end}, made.partials.back().cover->sensors});
      room -= end - first;
      first = runs.first_from(end);
    }
    if (room == 0) break;
  }
  made.withdraw(made.partials);
  return made;
}

void ProvisionalRepeats::save(ByteWriter& out) const {
  out.number(by_sensor_.size());
  for (const auto& [sensor, own] : by_sensor_) {
    encode(out, sensor);
    encode(out, own);
  }
}

void ProvisionalRepeats::load(ByteReader& in, const Campus& campus) {
  for (std::size_t left = in.count(); left > 0; --left) {
    const auto sensor = decoded<SensorId>(in);
    require_format(sensor < campus.sensors.size(), "a checkpoint has a repeat outside its campus");
    edit(sensor, [&](OfSensor& own) { decode(in, own); });
  }
}

}  // namespace grove
