#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// One session of a broker, in memory. It sends a copy of a message for each subscription that matches.
class ModelBroker {
 public:
  struct Habits {
    bool takes_lowest_free_id = false;  // As HiveMQ does. Mosquitto counts up.
    std::size_t window = 20;
    std::size_t max_queued = SIZE_MAX;
    bool has_subscription_ids = true;
  };

  using OnPuback = std::function<void(bool is_success)>;

  explicit ModelBroker(Habits habits) : habits_(habits) {}

  void publish(const std::string& topic, const std::string& payload, bool retain = false,
               const OnPuback& on_puback = {});
  // Queues only the copy for one subscription.
  void publish_for(const std::string& filter, const std::string& topic, const std::string& payload);
  // It keeps its place behind the queue, and is lost with the connection.
  void publish_at_qos_0(const std::string& topic, const std::string& payload);
  // Handles the first packet of `input`, and removes it. Throws std::logic_error if a PUBACK is out of order.
  void read_packet(Bytes& input);
  // A message gets its packet id, and is never sent.
  void expire_one() { next_id(); }
  void lose_connection();
  bool is_idle() const { return queue_.empty(); }

  Bytes output;
  std::function<void(std::string_view topic)> on_client_publish;

 private:
  struct Queued {
    std::string topic;
    std::string payload;
    bool retain = false;
    SubscriptionId subscription = 0;
    OnPuback on_puback;
    bool is_at_qos_0 = false;
    PacketId id = 0;
    bool dup = false;
  };

  void change_subscription(PacketType type, ByteReader body);
  void take_puback(ByteView body);
  void send(PacketType type, const Bytes& body, int flags = 0);
  void enqueue(Queued message);
  void send_queue();
  void send_publish(Queued& message);
  PacketId next_id();

  Habits habits_;
  std::map<std::string, SubscriptionId> subscriptions_;
  std::deque<Queued> queue_;
  std::size_t sent_count_ = 0;
  PacketId last_id_ = 0;
  bool has_session_ = false;
  bool is_connected_ = false;
};

}  // namespace grove::mqtt
