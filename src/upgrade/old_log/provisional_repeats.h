#pragma once

#include <functional>
#include <map>
#include <set>

#include "model/campus/campus.h"
#include "upgrade/old_log/repeat_runs.h"
#include "upgrade/old_log/supplement.h"

namespace grove::old {

// The repeats of held values that are in the sums and not yet in the extremes. Their gateway puts them there
// before it seals their rounds, unless it is retired or a restore has left it unsure of them. Then the leader
// does, and their rounds stay open until it has.
class ProvisionalRepeats {
 public:
  // For a supplement that the log has taken.
  void follow(const Supplement& supplement);

  // It is no_round if there is none.
  Round first_round() const { return firsts_.empty() ? no_round : firsts_.begin()->first; }
  // Calls visit(sensor, round, steps).
  void for_each(const std::function<void(SensorId, Round, std::uint64_t)>& visit) const;
  // Whether the log has every repeat that the supplement withdraws.
  bool has_all_of(const Supplement& supplement) const;

  void load(ByteReader& in, const Campus& campus);

 private:
  struct OfSensor {
    RepeatRuns runs;
    std::uint64_t last_steps = no_reading;

    GROVE_FIELDS(runs, last_steps)
  };

  template <class Edit>
  void edit(SensorId sensor, Edit change);

  std::map<SensorId, OfSensor> by_sensor_;
  std::set<std::pair<Round, SensorId>> firsts_;
};

}  // namespace grove::old
