#include "clients/devices/mqtt/marker.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "clients/devices/mqtt/digest.h"

namespace grove::mqtt {
namespace {

// Some brokers hang up on a client that lacks a right. Once may be chance. Each further try costs a
// connection, so those are rare.
constexpr int telling_hang_ups = 2;
constexpr Micros rest_after_hang_ups = 600 * second;
constexpr PacketId packet_id = 2;  // Requests have 1.

}  // namespace

void Marker::begin_connection(std::string_view client_id, Micros now) {
  topic_ = fmt::format("{}{:x}", topic_prefix, digest_of(client_id));
  if (std::exchange(awaits_answer_, false) && ++hang_ups_ >= telling_hang_ups)
    rests_until_ = now + rest_after_hang_ups;
  has_subscription_ = false;
  renew();
}

void Marker::renew() {
  ++number_;
  due_at_ = 0;
}

bool Marker::begin_step(Micros now) {
  if (awaits_answer_ || now < std::max(due_at_, rests_until_)) return false;
  due_at_ = now + retry_period;
  return awaits_answer_ = true;
}

void Marker::on_suback(const Reason& reason) {
  awaits_answer_ = false;
  has_subscription_ = reason.code == 1;  // At QoS 0 the message could overtake the queue.
  if (has_subscription_) due_at_ = 0;
}

void Marker::write(Bytes& out) const { write_publish(out, topic_, std::to_string(number_), packet_id); }

void Marker::on_puback() {
  require_format(std::exchange(awaits_answer_, false), "it answered a message that we did not publish");
  hang_ups_ = 0;
}

bool Marker::is(const Publish& message) const {
  return message.topic == topic_ && message.packet_id != 0 && message.payload == std::to_string(number_);
}

}  // namespace grove::mqtt
