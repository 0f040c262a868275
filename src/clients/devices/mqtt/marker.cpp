#include "clients/devices/mqtt/marker.h"

#include <fmt/format.h>

#include <utility>

#include "clients/devices/mqtt/digest.h"

namespace grove::mqtt {
namespace {

// A broker may drop it without a word, as when the queue is full.
constexpr Micros longest_quiet = 5 * second;
constexpr Micros longest_wait = 600 * second;
constexpr PacketId packet_id = 2;  // Requests have 1.

}  // namespace

void Marker::begin_connection(std::string_view client_id) {
  topic_ = fmt::format("{}{:x}", topic_prefix, digest_of(client_id));
  if (std::exchange(awaits_answer_, false)) ++hang_ups_;
  has_subscribed_ = false;
  renew();
}

bool Marker::begin_subscribing() {
  if (std::exchange(has_subscribed_, true)) return false;
  return awaits_answer_ = true;
}

// At QoS 0 it could overtake the queue.
void Marker::on_suback(const Reason& reason) {
  awaits_answer_ = false;
  if (reason.code != 1) hang_ups_ = max_hang_ups;
}

void Marker::write(Micros now, Bytes& out) {
  if (awaits_answer_ || sent_at_ != never) return;
  write_publish(out, topic_, std::to_string(number_), packet_id);
  sent_at_ = now;
  awaits_answer_ = true;
}

void Marker::on_puback(const Reason& reason) {
  require_format(std::exchange(awaits_answer_, false), "it answered a message that we did not publish");
  hang_ups_ = reason.code == 0 ? 0 : max_hang_ups;
}

bool Marker::is(const Publish& message) const {
  return message.topic == topic_ && message.packet_id != 0 && message.payload == std::to_string(number_);
}

bool Marker::is_awaited(Micros quiet_since, Micros now) const {
  if (!is_allowed() || sent_at_ == never) return is_allowed();
  return now - (awaits_answer_ ? sent_at_ : std::max(quiet_since, sent_at_)) < longest_quiet &&
         now - sent_at_ < longest_wait;
}

}  // namespace grove::mqtt
