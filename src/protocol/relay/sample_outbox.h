#pragma once

#include <map>
#include <span>

#include "protocol/wire/channel.h"
#include "protocol/wire/samples.h"

namespace grove {

// The samples of a relay's own sources and of those below it, until the link towards the leader has room
// for them. Only each sensor's newest waits, so a link that stays busy makes them old and not many.
class SampleOutbox {
 public:
  // Samples take at most this share of a link, and nothing of one that is busier than the next.
  static constexpr Micros link_percent = 2;
  static constexpr Micros busy_percent = 70;

  void add(std::span<const Sample> samples);
  // `up` may be null. Samples wait up to `patience` for a write that they can share. Returns when to call it
  // next.
  Micros send(Channel* up, Micros now, Micros patience = 0);

 private:
  SampleNews take(std::size_t max_bytes);

  std::map<SensorId, Sample> waiting_;
  SensorId next_sensor_ = 0;  // They take turns.

  // The link at the start of the present measurement.
  ConnectionId connection_ = 0;
  std::uint64_t wire_bytes_ = 0;
  Micros measured_at_ = 0;
};

}  // namespace grove
