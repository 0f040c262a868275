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
  enum class Ids : std::uint8_t {
    count_up,     // As it queues, like Mosquitto. The others number a message as they send it.
    lowest_free,  // Like HiveMQ.
    // These give a resend a new id.
    restart,  // From 1 in each connection, like RabbitMQ.
    go_on,
    scatter,
  };

  struct Habits {
    Ids ids = Ids::count_up;
    std::size_t window = 20;
    std::size_t max_queued = SIZE_MAX;
    bool has_subscription_ids = true;
    bool is_mosquitto = ids == Ids::count_up;  // It says so in $SYS.
    bool sets_dup = true;
    bool stamps_as_it_sends = false;  // The subscription id, like RabbitMQ.
    bool lets_publish = true;
  };

  using OnPuback = std::function<void(bool is_success)>;

  explicit ModelBroker(Habits habits) : habits_(habits) {}
  void let_publish() { habits_.lets_publish = true; }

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
  void narrow_window(std::size_t window) { habits_.window = window; }
  // Queued messages have numbers that no subscriber sees.
  int next_number() const { return next_number_; }
  // Of the message that has this byte of the output.
  int number_at(std::size_t offset) const {
    return sent_numbers_.upper_bound(sent_bytes_ - output.size() + offset)->second;
  }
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
    std::string filter;
    int number = -1;
  };

  void change_subscription(PacketType type, ByteReader body);
  void take_publish(const FixedHeader& header, ByteView body);
  void take_puback(ByteView body);
  void send(PacketType type, const Bytes& body, int flags = 0, int number = -1);
  void enqueue(Queued message);
  void send_queue();
  void send_publish(Queued& message);
  PacketId next_id();

  Habits habits_;
  std::map<std::string, SubscriptionId> subscriptions_;
  std::deque<Queued> queue_;
  std::size_t sent_count_ = 0;
  PacketId last_id_ = 0;
  int next_number_ = 0;
  std::size_t sent_bytes_ = 0;
  std::map<std::size_t, int> sent_numbers_;  // By the end of each packet in the output.
  bool has_session_ = false;
  bool is_connected_ = false;
};

}  // namespace grove::mqtt
