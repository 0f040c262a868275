#include "clients/gateway/broker_connection.h"

#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <limits>
#include <span>
#include <utility>

#include "base/errors.h"

namespace grove::gateway {
namespace {

// A silent broker is noticed in twice this, before the default lateness has sealed what it still owes.
constexpr int keep_alive_s = 5;
constexpr std::uint32_t session_never_expires = std::numeric_limits<std::uint32_t>::max();

mosquitto* new_client(const std::string& client_id, BrokerConnection* owner) {
  [[maybe_unused]] static const int initialized = mosquitto_lib_init();
  mosquitto* client = mosquitto_new(client_id.c_str(), false, owner);
  if (client == nullptr) throw BrokerError("the client id is not valid");
  return client;
}

void set_corked(int socket, int corked) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_CORK, &corked, sizeof corked);
}

}  // namespace

BrokerConnection::BrokerConnection(const BrokerSettings& settings, std::size_t max_unacknowledged)
    : settings_(settings), client_(new_client(settings.client_id, this), mosquitto_destroy) {
  mosquitto* client = client_.get();
  // libmosquitto makes its PUBACK before it calls back, and by default writes it at once. In threaded mode it
  // only queues packets, until mosquitto_loop_write.
  check(mosquitto_threaded_set(client, true));
  check(mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5));
  check(mosquitto_int_option(client, MOSQ_OPT_RECEIVE_MAXIMUM, static_cast<int>(max_unacknowledged)));
  check(mosquitto_int_option(client, MOSQ_OPT_TCP_NODELAY, 1));
  if (!settings.user.empty()) {
    check(mosquitto_username_pw_set(client, settings.user.c_str(),
                                    settings.password.empty() ? nullptr : settings.password.c_str()));
  }
  if (settings.tls) {
    check(settings.authority.empty()
              ? mosquitto_int_option(client, MOSQ_OPT_TLS_USE_OS_CERTS, 1)
              : mosquitto_tls_set(client, settings.authority.c_str(), nullptr, nullptr, nullptr, nullptr));
  }
  set_callbacks();

  mosquitto_property* properties = nullptr;
  mosquitto_property_add_int32(&properties, MQTT_PROP_SESSION_EXPIRY_INTERVAL, session_never_expires);
  const int result = mosquitto_connect_bind_v5(client, settings.host.c_str(), settings.port, keep_alive_s,
                                               nullptr, properties);
  mosquitto_property_free_all(&properties);
  check(result);
}

void BrokerConnection::set_callbacks() {
  mosquitto_connect_with_flags_callback_set(
      client_.get(), [](mosquitto* client, void* owner, int reason, int flags) {
        auto& self = *static_cast<BrokerConnection*>(owner);
        if (reason != MQTT_RC_SUCCESS) {
          self.refusal_ = mosquitto_reason_string(reason);
          return;
        }
        self.resumed_session_ = (flags & 1) != 0;
        // A retained message is an old reading, which would be counted again at every start.
        std::vector<char*> filters;
        filters.reserve(self.settings_.filters.size());
        for (const std::string& filter : self.settings_.filters)
          filters.push_back(const_cast<char*>(filter.c_str()));
        mosquitto_subscribe_multiple(client, nullptr, static_cast<int>(filters.size()), filters.data(), 1,
                                     MQTT_SUB_OPT_NO_LOCAL | MQTT_SUB_OPT_SEND_RETAIN_NEVER, nullptr);
      });
  mosquitto_subscribe_callback_set(
      client_.get(), [](mosquitto*, void* owner, int, int count, const int* granted) {
        auto& self = *static_cast<BrokerConnection*>(owner);
        for (const int reason : std::span(granted, count)) {
          if (reason >= MQTT_RC_UNSPECIFIED) {
            self.refusal_ = std::string("it refused a subscription: ") + mosquitto_reason_string(reason);
          }
        }
        self.subscribed_ = self.refusal_.empty();
      });
  mosquitto_message_callback_set(
      client_.get(), [](mosquitto*, void* owner, const mosquitto_message* message) {
        auto& self = *static_cast<BrokerConnection*>(owner);
        ++self.message_count_;
        (*self.on_message_)(
            {message->topic,
             {static_cast<const char*>(message->payload), static_cast<std::size_t>(message->payloadlen)},
             message->qos == 0 ? 0 : message->mid});
      });
}

bool BrokerConnection::has_unsent() const { return mosquitto_want_write(client_.get()); }

void BrokerConnection::wait(std::chrono::milliseconds timeout, bool for_messages) const {
  pollfd socket{.fd = mosquitto_socket(client_.get()),
                .events = static_cast<short>((for_messages ? POLLIN : 0) | (has_unsent() ? POLLOUT : 0))};
  ::poll(&socket, 1, static_cast<int>(timeout.count()));
}

bool BrokerConnection::read(const OnMessage& on_message) {
  on_message_ = &on_message;
  const std::uint64_t count_before = message_count_;
  check(mosquitto_loop_read(client_.get(), 1));
  return message_count_ > count_before;
}

void BrokerConnection::publish(const std::string& topic, std::string_view payload) {
  check(mosquitto_publish(client_.get(), nullptr, topic.c_str(), static_cast<int>(payload.size()),
                          payload.data(), 0, false));
}

void BrokerConnection::acknowledge() {
  check(mosquitto_loop_misc(client_.get()));
  if (!has_unsent()) return;
  // The library writes each four-byte PUBACK on its own.
  set_corked(mosquitto_socket(client_.get()), 1);
  check(mosquitto_loop_write(client_.get(), 1));
  set_corked(mosquitto_socket(client_.get()), 0);
}

void BrokerConnection::check(int result) const {
  if (!refusal_.empty()) throw BrokerError(refusal_);
  if (result != MOSQ_ERR_SUCCESS) throw BrokerError(mosquitto_strerror(result));
}

void check_topic_filter(const std::string& filter) {
  if (filter.empty() || mosquitto_sub_topic_check(filter.c_str()) != MOSQ_ERR_SUCCESS) {
    throw UserError("'" + filter +
                    "' is not an MQTT topic filter: + and # must be whole levels, and # the last");
  }
}

void check_topic(const std::string& topic) {
  if (mosquitto_pub_topic_check(topic.c_str()) != MOSQ_ERR_SUCCESS) {
    throw UserError("nothing can be published to '" + topic + "': it has a wildcard");
  }
}

bool topic_matches(const std::string& filter, const char* topic) {
  bool matches = false;
  mosquitto_topic_matches_sub(filter.c_str(), topic, &matches);
  return matches;
}

}  // namespace grove::gateway
