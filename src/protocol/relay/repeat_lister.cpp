#include "protocol/relay/repeat_lister.h"

#include <map>

namespace grove {
namespace {

// Runs of a sensor's rounds with one value. Those with the same rounds are joined, and each has its value.
std::vector<RepeatCells> cells_of(const std::vector<LateReading>& readings, const EdgeAdder& adder) {
  struct Run {
    RoundRange rounds;
    std::uint64_t steps = 0;
  };
  std::map<SensorId, std::vector<Run>> by_sensor;
  for (const LateReading& reading : readings) {
    const EdgeAdder::Place place = adder.place_of(reading);
    if (!place.series.has_extremes) continue;
    std::vector<Run>& runs = by_sensor[place.sensor];
    if (runs.empty() || runs.back().rounds.end != reading.round || runs.back().steps != place.value)
      runs.push_back({{reading.round, reading.round}, place.value});
    ++runs.back().rounds.end;
  }
  std::map<std::pair<Round, Round>, RepeatCells> by_rounds;
  for (const auto& [sensor, runs] : by_sensor) {
    for (const auto& [rounds, steps] : runs) {
      RepeatCells& cells = by_rounds[{rounds.first, rounds.end}];
      cells.rounds = rounds;
      cells.sensors.append(sensor);
      cells.new_values.push_back({sensor, steps});
    }
  }
  std::vector<RepeatCells> all;
  all.reserve(by_rounds.size());
  for (auto& [rounds, cells] : by_rounds) all.push_back(std::move(cells));
  return all;
}

}  // namespace

void RepeatLister::list(const LateReadings& late, const EdgeAdder& adder, Supplement& supplement) {
  supplement.withdrawn_repeats = cells_of(late.withdrawn, adder);
  for (RepeatCells& cells : supplement.withdrawn_repeats) cells.new_values.clear();
  supplement.provisional_repeats = cells_of(late.provisional, adder);
  for (RepeatCells& cells : supplement.provisional_repeats) {
    std::erase_if(cells.new_values, [&](const RepeatCells::Value& value) {
      const auto [last, is_first] = last_steps_.try_emplace(value.sensor, value.steps);
      return !is_first && std::exchange(last->second, value.steps) == value.steps;
    });
  }
}

}  // namespace grove
