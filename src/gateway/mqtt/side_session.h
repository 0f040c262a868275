#pragma once

#include <functional>
#include <stop_token>

#include "gateway/mqtt/broker_connection.h"
#include "io/net/byte_queue.h"

namespace grove::gateway {

// A connection to a broker under another client id than the gateway's own, with the gateway's filters. It
// remembers nothing, so only readings with timestamps can be taken from it. Calls throw mqtt::BrokerError.
class SideSession final : private mqtt::Subscriber::Listener {
 public:
  struct Message {
    std::string filter;
    std::string topic;
    std::string payload;
    bool is_live = false;  // It was published after this connection had subscribed.
  };

  SideSession(const BrokerSettings& broker, const TlsContext& tls, std::string client_id,
              std::uint32_t expiry_s, const std::stop_token& stop);

  // Returns what has come, after a tick at the latest. The broker may drop that once it is called again.
  std::vector<Message> read();
  // Waits until the broker has answered the login. True if it had no session of this client id.
  bool log_in();
  // Gives the broker a moment to read the last PUBACKs.
  void disconnect();

  bool is_subscribed() const { return subscriber_.subscribed(); }
  // Marks the present end of the queue.
  void set_mark();
  // All that was queued before the mark has been read.
  bool has_passed_mark() const;

 private:
  void on_message(const mqtt::Subscriber::Message& message) override;
  void on_warning(const std::string&) override {}
  void on_loss(const std::string&) override {}
  void on_possible_loss() override {}
  void on_new_session() override { is_new_ = true; }
  void receive(bool takes_messages);

  std::stop_token stop_;
  BrokerConnection connection_;
  mqtt::Subscriber subscriber_;
  ByteQueue unsent_;
  Bytes buffer_;
  std::size_t filled_ = 0;
  std::vector<Message> messages_;
  bool is_new_ = false;
  Micros marked_at_ = never;
};

// Has the broker forget a session and its queue.
void end_session(const BrokerSettings& broker, const TlsContext& tls, const std::string& client_id,
                 const std::stop_token& stop);
// A client id that nobody has had.
std::string throwaway_client_id();
// Some brokers name a session after the user, whatever the client id. A side session would then be a
// gateway's own, and would take its messages.
bool ignores_client_ids(const BrokerSettings& broker, const TlsContext& tls, const std::stop_token& stop);

}  // namespace grove::gateway
