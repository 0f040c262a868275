#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/units.h"
#include "model/campus/tag_history.h"
#include "model/moments/round_set.h"
#include "protocol/collector/forks.h"
#include "protocol/collector/unknown_rounds.h"
#include "protocol/ledger/namesakes.h"

namespace grove {

class SeriesIndex;
std::shared_ptr<SeriesIndex> new_series_index();

// What rounds mean: when each one starts, and which version of the campus it belongs to.
struct Timeline {
  std::shared_ptr<const Campus> campus;  // The newest version, which also describes the earlier ones.
  std::vector<Round> version_starts;     // The first round of version 1, 2 and so on.
  Micros origin_unix = 0;
  Micros period = 1;
  std::shared_ptr<const Namesakes> namesakes;
  std::shared_ptr<SeriesIndex> index = new_series_index();  // Of this campus.
  std::shared_ptr<const TagHistory> tag_history = std::make_shared<TagHistory>();
  HistoryId history = 0;
  std::vector<Fork> forks;
  UnknownRounds unknown;

  // In these rounds a series has so many sensors more than its version of the campus gives it.
  struct Correction {
    RoundRange rounds;
    SeriesId series = 0;
    std::int64_t sensors = 0;
  };
  struct StandInRounds;
  std::shared_ptr<StandInRounds> stand_ins;  // Only set_stand_ins() sets it.

  // Saturates at `never`.
  Micros start_of(Round round) const;
  // The first round that starts at or after a time.
  Round first_round_at(Micros unix_time) const;
  // The rounds that start in the same window as `round`. One starts at the Unix time `phase`.
  RoundRange window_of(Round round, Micros length, Micros phase = 0) const;
  // The windows that lie wholly within `rounds`. If there is none, it is empty and at their end.
  RoundRange whole_windows(RoundRange rounds, Micros length) const;

  std::uint32_t version_of(Round round) const;
  RoundRange rounds_of(std::uint32_t version) const;

  // Any entry of the log may change them, so the first reader that needs their sums pays for those.
  void set_stand_ins(StandInsBySensor rounds);
  // Empty if no correction touches these rounds. Otherwise all, including those of other rounds.
  std::span<const Correction> corrections_for(RoundRange rounds) const;
  // Whether the round expects the sensor under this id.
  bool expects(SensorId sensor, Round round) const;
  std::vector<SensorId> ids_that_stood_in() const;
  // The rounds outside its service that do.
  const RoundSet& rounds_stood_in(SensorId sensor) const;
  // No round from here on does. It is no_round while the id goes on.
  Round last_end_of(SensorId sensor) const;
};

inline bool in_service(const Sensor& sensor, std::uint32_t version) {
  return sensor.added_in <= version && (!sensor.retired() || version < sensor.retired_in);
}

}  // namespace grove
