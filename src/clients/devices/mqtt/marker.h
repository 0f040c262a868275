#pragma once

#include <string>

#include "base/units.h"
#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// A message that a subscriber sends itself through its queue. All that was queued before it comes first.
class Marker {
 public:
  static constexpr std::string_view topic_prefix = "grove-marks/";

  // `seed` should differ between runs.
  explicit Marker(std::uint64_t seed) : number_(seed << 20) {}

  void begin_connection(std::string_view client_id);
  const std::string& topic() const { return topic_; }
  // For a new mark. An earlier one's message no longer shows anything.
  void renew() { ++number_, sent_at_ = never; }

  // False once the broker has refused it.
  bool is_allowed() const { return hang_ups_ < max_hang_ups; }
  // True once in a connection.
  bool begin_subscribing();
  void on_suback(const Reason& reason);
  // Does nothing unless it is due.
  void write(Micros now, Bytes& out);
  void on_puback(const Reason& reason);

  bool is(const Publish& message) const;
  // Whether it may yet come back. The broker has delivered nothing since `quiet_since`.
  bool is_awaited(Micros quiet_since, Micros now) const;

 private:
  // Some brokers hang up on a client that lacks a right. Once may be chance.
  static constexpr int max_hang_ups = 2;

  std::string topic_;
  std::uint64_t number_;
  Micros sent_at_ = never;
  int hang_ups_ = 0;
  bool has_subscribed_ = false;
  bool awaits_answer_ = false;
};

}  // namespace grove::mqtt
