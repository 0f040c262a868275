#pragma once

#include <functional>
#include <map>

#include "model/campus/campus.h"
#include "upgrade/format_9/repeat_runs.h"
#include "upgrade/format_9/supplement.h"

namespace grove::format_9 {

// Repeats of an earlier release that are kept beside the store. Only an upgrade brings any.
class OldRepeats {
 public:
  using Visit = std::function<void(SeriesId, std::span<const Repeat>)>;

  std::uint64_t at(SeriesId series, SensorId sensor, Round round) const;
  void set(SeriesId series, SensorId sensor, Round round, std::uint64_t steps);

  // They are all within these.
  RoundRange rounds() const { return rounds_; }
  // Each series once, cut to these rounds and in order of sensor.
  void for_each(RoundRange rounds, const std::function<bool(SeriesId)>& is_wanted, const Visit& visit) const;

  void save(ByteWriter& out) const;
  void load(ByteReader& in, const Campus& campus);

 private:
  RoundRange rounds_;
  std::map<SeriesId, std::map<SensorId, RepeatRuns>> runs_;
};

}  // namespace grove::format_9
