#pragma once

#include <deque>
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
  };

  explicit ModelBroker(Habits habits) : habits_(habits) {}

  void publish(const std::string& topic, const std::string& payload, bool retain = false);
  // Handles the first packet of `input`, and removes it.
  void read_packet(Bytes& input);
  void lose_connection();
  bool is_idle() const { return queue_.empty(); }

  Bytes output;

 private:
  struct Queued {
    std::string topic;
    std::string payload;
    bool retain = false;
    SubscriptionId subscription = 0;
    PacketId id = 0;
    bool dup = false;
  };

  void change_subscription(PacketType type, ByteReader body);
  void send(PacketType type, const Bytes& body, int flags = 0);
  void enqueue(Queued message);
  void send_queue();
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
