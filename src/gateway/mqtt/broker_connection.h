#pragma once

#include <openssl/ssl.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <span>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "clients/devices/mqtt/subscriber.h"
#include "io/keys/openssl_handles.h"
#include "io/net/descriptor.h"
#include "io/net/tls_context.h"

namespace grove::gateway {

inline constexpr std::string_view default_client_id_prefix = "grove-";

struct BrokerSettings {
  std::string host;
  std::uint16_t port = 1883;
  bool tls = false;
  std::filesystem::path authority;  // Without one, the system's authorities vouch for the broker.
  std::filesystem::path certificate;
  std::filesystem::path key;
  std::string user;
  std::string password;
  std::string client_id;
  std::vector<std::string> filters;
  mqtt::RetainedRepeats retained_repeats = mqtt::RetainedRepeats::when_due;
  bool has_default_client_id = false;
};

// Tells a session from all others, in the keys of its notes.
std::string session_name(const BrokerSettings& settings);

// Null without TLS. Throws UserError.
TlsContext load_broker_tls(const BrokerSettings& settings);

// A stream of bytes to a broker, over TCP or TLS, that never blocks for long. Calls throw mqtt::BrokerError.
class BrokerConnection {
 public:
  static constexpr std::chrono::milliseconds tick{100};
  static constexpr std::string_view closed = "it closed the connection";

  // Tries each of the host's addresses. Gives up within a tick of a request to stop.
  BrokerConnection(const BrokerSettings& settings, const TlsContext& tls, const std::stop_token& stop);

  // Returns after a tick at the latest.
  void wait(bool to_read, bool to_write) const;
  // These return how many bytes they moved.
  std::size_t read(std::span<std::uint8_t> room);
  std::size_t write(ByteView bytes);

 private:
  void connect(const BrokerSettings& settings, const std::stop_token& stop);
  void shake_hands(const std::string& host, const TlsContext& tls, const std::stop_token& stop);
  std::size_t read_some(std::span<std::uint8_t> room);
  // The bytes that a call of OpenSSL moved, given what it returned.
  std::size_t moved_by_tls(int result) const;

  Descriptor socket_;
  OpensslHandle<SSL, SSL_free> ssl_;
  std::exception_ptr read_error_;  // Held back until the bytes before it have been taken.
};

}  // namespace grove::gateway
