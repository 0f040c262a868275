#pragma once

#include <string>

#include "base/units.h"
#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// A message that a subscriber sends itself through its queue. All that was queued before it comes first.
// A broker may refuse it, or drop it without a word, so it is sent again until it comes back.
class Marker {
 public:
  static constexpr std::string_view topic_prefix = "grove-marks/";
  static constexpr Micros retry_period = 10 * second;

  // `seed` should differ between runs.
  explicit Marker(std::uint64_t seed) : number_(seed << 20) {}

  void begin_connection(std::string_view client_id, Micros now);
  const std::string& topic() const { return topic_; }
  // For a new mark. An earlier one's message no longer shows anything.
  void renew();

  // True if the next step is due, which the caller must then take: to subscribe, or else to write().
  bool begin_step(Micros now);
  bool has_subscription() const { return has_subscription_; }
  void on_suback(const Reason& reason);
  void write(Bytes& out) const;
  void on_puback();

  bool is(const Publish& message) const;

 private:
  std::string topic_;
  std::uint64_t number_;
  Micros due_at_ = 0;
  Micros rests_until_ = 0;
  int hang_ups_ = 0;  // Connections in a row that ended in the middle of a step.
  bool has_subscription_ = false;
  bool awaits_answer_ = false;
};

}  // namespace grove::mqtt
