#pragma once

#include <array>

#include "protocol/collector/activity.h"

namespace grove {

// Whether a whole place, such as a building, has stopped reporting. It need not wait until its slowest sensor
// is silent: it is enough that some are, and that no reading has come since theirs were due.
class Pulse {
 public:
  // `patience` is how long the sensor may go without a reading. `hold` is its hold_s.
  void add(const Activity::Record& record, Micros hold, Micros patience, bool is_silent);
  Pulse& operator+=(const Pulse& other);

  std::size_t sensors() const { return sensors_; }
  std::size_t silent() const { return silent_; }
  bool has_stopped() const;

 private:
  void note_missed(Micros time);

  std::size_t sensors_ = 0;
  std::size_t silent_ = 0;
  // Some device has surely reported at this time or later.
  Micros alive_at_ = 0;
  // The latest two times by which a sensor that is now silent had missed a reading, the later first.
  std::array<Micros, 2> missed_at_{};
};

}  // namespace grove
