#include "upgrade/old_log/provisional_repeats.h"

namespace grove::old {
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

void ProvisionalRepeats::for_each(const std::function<void(SensorId, Round, std::uint64_t)>& visit) const {
  for (const auto& [sensor, own] : by_sensor_) {
    for (Round round = own.runs.first_from(0); round != no_round; round = own.runs.first_from(round + 1))
      visit(sensor, round, own.runs.at(round).value_or(0));
  }
}

void ProvisionalRepeats::load(ByteReader& in, const Campus& campus) {
  for (std::size_t left = in.count(); left > 0; --left) {
    const auto sensor = decoded<SensorId>(in);
    require_format(sensor < campus.sensors.size(), "a checkpoint has a repeat outside its campus");
    edit(sensor, [&](OfSensor& own) { decode(in, own); });
  }
}

}  // namespace grove::old
