#pragma once

#include <span>
#include <vector>

#include "model/moments/lease.h"
#include "protocol/wire/late_readings.h"
#include "protocol/wire/readings.h"
#include "protocol/wire/samples.h"

namespace grove {

// Picks one reading of each of a source's sensors in every period. Once all have given theirs, it does not
// look at a frame.
class SensorSampler {
 public:
  static constexpr Micros period = 5 * second;

  // For a grant that an EdgeAdder has accepted.
  SensorSampler(const SensorSet& sensors, const Grant& grant);

  // Each row is of the round `shift` before its own. Throws MalformedInput.
  void look_at(const Readings& readings, Round shift, Micros now);
  void look_at(std::span<const LateReading> readings, Micros now);
  // It knows only the repeats that it has been shown.
  void look_at(std::span<const Repeat> repeats, Round repeated_below, Micros now);
  // Those found since the last call.
  std::vector<Sample> take() { return std::exchange(found_, {}); }

 private:
  struct Place {
    SensorId sensor = 0;
    std::uint32_t column = 0;
    std::uint64_t steps = 0;
    Round unsampled_from = 0;  // A backlog that follows newer readings is of no interest.
    bool is_wanted = false;
  };

  void begin_period_if_due(Micros now);
  void note(const Repeat& repeat);
  void keep(Place& place, Round round, std::uint64_t value);

  std::vector<Place> places_;           // By position in the lease.
  std::vector<std::uint32_t> wanted_;   // It may still list some that are no longer.
  std::vector<Repeat> newest_repeats_;  // By position, once there are any.
  std::size_t columns_ = 0;
  Micros next_period_ = std::numeric_limits<Micros>::min();
  std::vector<Sample> found_;
};

}  // namespace grove
