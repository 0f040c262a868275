#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "base/units.h"

namespace grove::gateway {

// Tells a device that has returned from a cache that outlives it. Both send its last timed reading again. The
// device lives if each topic that told of its death has since said that it is online. It is not stored, so
// after a restart a dead device needs a new value.
class Returns {
 public:
  struct Reading {
    Micros unix_time = 0;
    std::uint64_t steps = 0;

    bool operator==(const Reading&) const = default;
  };

  enum class Kind : std::uint8_t {
    other,
    returned,  // It is the value that a will has ended, and it holds again.
    doubtful,  // It is that value, and nothing shows that its device lives.
  };

  // An older reading that is not known to be held may be a dead device's.
  void begin(Micros unix_time) { begun_at_ = std::min(begun_at_, unix_time); }
  void note_held(const std::string& sensor, Reading reading) { sensors_[sensor] = {reading}; }
  Kind take(const std::string& sensor, Reading reading);
  void note_death(const std::string& sensor, std::string_view topic);
  void note_online(std::string_view topic);
  // Its value has ended for another cause.
  void forget(const std::string& sensor);

 private:
  struct Sensor {
    Reading last;
    std::set<std::string> wills;  // The topics that still say that it is dead.
    bool has_died = false;
    bool can_return = true;
  };

  void clear_wills(const std::string& name, Sensor& sensor);

  absl::flat_hash_map<std::string, Sensor> sensors_;
  std::set<std::pair<std::string, std::string>> by_will_;
  Micros begun_at_ = never;
};

}  // namespace grove::gateway
