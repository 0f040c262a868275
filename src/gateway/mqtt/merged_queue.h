#pragma once

#include <optional>
#include <string>

#include "gateway/mqtt/broker_reader.h"

namespace grove::gateway {

// One connection to the session of a gateway whose segments this one has added to its own. It reads what was
// queued there before our own session subscribed, and changes no subscription. It does no I/O.
//
// Our session may have any of these messages too, and the two have no common order. So only readings with
// their own times count, and none that would be held: its will may have been read already.
class MergedQueue {
 public:
  // Keeps the reference. Writes a CONNECT.
  MergedQueue(const MqttSettings& settings, const std::string& client_id, Micros now, Bytes& out);

  // Returns how much of the input it has consumed. Throws mqtt::BrokerError.
  std::size_t receive(ByteView input, Micros now, Batch& batch);
  // Call it once that batch is stored. Writes a DISCONNECT at the end. Throws mqtt::BrokerError.
  void acknowledge(Micros now, Bytes& out);
  bool is_read() const { return is_read_; }

 private:
  void on_packet(const mqtt::FixedHeader& header, ByteView body, Batch& batch);
  void on_message(std::string_view topic, std::string_view payload, Batch& batch) const;

  const MqttSettings& settings_;
  Micros heard_at_;
  bool is_accepted_ = false;
  bool is_read_ = false;
  std::vector<mqtt::PacketId> unanswered_;
  std::optional<std::uint64_t> in_flight_;  // The messages at QoS 1 since a ping that is not answered yet.
  std::uint64_t most_in_flight_ = 1;
};

}  // namespace grove::gateway
