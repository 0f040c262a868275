#include "upgrade/format_9/old_repeats.h"

#include "upgrade/format_9/previews.h"

namespace grove::format_9 {

std::uint64_t OldRepeats::at(SeriesId series, SensorId sensor, Round round) const {
  const auto sensors = runs_.find(series);
  return sensors != runs_.end() && sensors->second.contains(sensor) ? sensors->second.at(sensor).at(round)
                                                                    : no_reading;
}

void OldRepeats::set(SeriesId series, SensorId sensor, Round round, std::uint64_t steps) {
  rounds_ = {rounds_.empty() ? round : std::min(rounds_.first, round), std::max(rounds_.end, round + 1)};
  runs_[series][sensor].set({round, round + 1}, steps);
}

void OldRepeats::for_each(RoundRange rounds, const std::function<bool(SeriesId)>& is_wanted,
                          const Visit& visit) const {
  rounds = common_rounds(rounds, rounds_);
  if (rounds.empty()) return;
  for (const auto& [series, sensors] : runs_) {
    if (!is_wanted(series)) continue;
    std::vector<Repeat> found;
    for (const auto& [sensor, runs] : sensors) append_runs(found, sensor, runs, rounds);
    if (!found.empty()) visit(series, found);
  }
}

void OldRepeats::save(ByteWriter& out) const {
  encode_all(out, rounds_.first, rounds_.end, runs_.size());
  for (const auto& [series, sensors] : runs_) {
    out.number(sensors.size());
    for (const auto& [sensor, runs] : sensors) encode_all(out, sensor, runs);
  }
}

void OldRepeats::load(ByteReader& in, const Campus& campus) {
  decode_all(in, rounds_.first, rounds_.end);
  for (std::size_t series = in.count(); series > 0; --series) {
    for (std::size_t left = in.count(); left > 0; --left) {
      const auto sensor = decoded<SensorId>(in);
      require_format(sensor < campus.sensors.size(), "a checkpoint has a repeat outside its campus");
      decode(in, runs_[campus.sensors[sensor].series][sensor]);
    }
  }
}

}  // namespace grove::format_9
