#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

struct mosquitto;

namespace grove::gateway {

struct BrokerSettings {
  std::string host;
  std::uint16_t port = 1883;
  bool tls = false;
  std::filesystem::path authority;  // Without one, the system's authorities vouch for the broker.
  std::string user;
  std::string password;
  std::string client_id;
  std::vector<std::string> filters;
};

class BrokerError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One MQTT 5 connection to a session that the broker keeps while we are away. It writes only inside
// acknowledge(), so a message stays the broker's to resend until then. Calls throw BrokerError.
class BrokerConnection {
 public:
  struct Message {
    const char* topic = nullptr;
    std::string_view payload;
    int packet_id = 0;  // 0 for QoS 0, which is never resent.
  };
  using OnMessage = std::function<void(const Message&)>;

  // Keeps the reference.
  BrokerConnection(const BrokerSettings& settings, std::size_t max_unacknowledged);

  bool subscribed() const { return subscribed_; }
  bool resumed_session() const { return resumed_session_; }
  bool has_unsent() const;

  void wait(std::chrono::milliseconds timeout, bool for_messages) const;
  // Reads one packet, if one is there. Returns whether it was a message.
  bool read(const OnMessage& on_message);
  // At QoS 0. It goes out with the next acknowledge().
  void publish(const std::string& topic, std::string_view payload);
  // Acknowledges every message read so far, and keeps the connection alive.
  void acknowledge();

 private:
  void set_callbacks();
  void check(int result) const;

  const BrokerSettings& settings_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
  const OnMessage* on_message_ = nullptr;  // Valid during read().
  std::uint64_t message_count_ = 0;
  std::string refusal_;
  bool subscribed_ = false;
  bool resumed_session_ = false;
};

// These throw UserError.
void check_topic_filter(const std::string& filter);
void check_topic(const std::string& topic);

bool topic_matches(const std::string& filter, const char* topic);

}  // namespace grove::gateway
