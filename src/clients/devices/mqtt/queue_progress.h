#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace grove::mqtt {

// How far a broker's queue has been read, where neither a ping nor a subscription id shows that: RabbitMQ
// answers ahead of its queue, and stamps a message as it sends it. Times are Unix times.
class QueueProgress {
 public:
  // What is assumed of a queue that never runs dry.
  static constexpr int speed_of_backlog = 10;  // As a multiple of the pace at which it was published.
  static constexpr Micros usual_lag = 10 * second;
  static constexpr Micros max_lag = 24 * 3600 * second;

  explicit QueueProgress(Micros read_until = 0) : read_until_(read_until) {}

  // All that was published before this has come.
  Micros read_until() const { return read_until_; }

  struct Ping {
    Micros sent_at = 0;
    std::uint64_t count = 0;  // Of the connection's deliveries at QoS 1, all acknowledged before the ping.
  };
  // `count` is that at the answer. The broker is known to send up to `window` messages unasked.
  void note_answer(Ping ping, std::uint64_t count, std::uint64_t window);
  // The broker had read all PUBACKs, and took this long to send its next message.
  void note_pause(Micros length);

 private:
  Micros read_until_;
  std::optional<Ping> first_;  // Of the stretch that is being watched.
  std::uint64_t pauses_ = 0;   // In that stretch.
  int slack_stretches_ = 0;    // Those in a row with less than a window for each pause.
};

}  // namespace grove::mqtt
