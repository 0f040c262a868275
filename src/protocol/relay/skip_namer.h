#pragma once

#include <vector>

#include "model/moments/partial.h"

namespace grove {

// Decides, where one source's readings enter, which of its sensors are silent and whether single skips are
// named. Silence always travels, so that no dead sensor passes for heard. That is cheap, as it changes at
// most twice a second for a sensor. Single skips are rationed, or at high rates they would cost far more time
// than the sums.
class SkipNamer {
 public:
  // If not, name() needs only the skips that span the partial, with names_all false.
  bool wants_single_skips(Micros now) const { return now >= in_debt_until_; }
  // Moves the silent sensors from partial.skips to partial.silent, and drops the rest if the ration is spent.
  void name(Partial& partial, Micros now);

 private:
  struct Habit {
    Micros recent_until = std::numeric_limits<Micros>::min();  // A second after its last reading.
    // Its last two readings were close. Any other sensor is silent as soon as it skips, which is cheaper to
    // say.
    bool is_frequent = false;
  };

  void find_silent(Partial& partial, Micros now);

  CoverRef cover_;
  std::vector<Habit> habits_;  // For each sensor of the cover.
  Micros in_debt_until_ = std::numeric_limits<Micros>::min();
};

}  // namespace grove
