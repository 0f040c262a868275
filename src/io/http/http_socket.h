#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <initializer_list>
#include <span>
#include <stdexcept>
#include <stop_token>
#include <string_view>

#include "base/units.h"
#include "io/keys/openssl_handles.h"
#include "io/net/descriptor.h"

namespace grove {

// The peer hung up early, or the network or TLS failed.
class ConnectionLost : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class TimedOut : public ConnectionLost {
 public:
  TimedOut() : ConnectionLost("it did not answer") {}
};

// Blocking calls with deadlines, plain or in TLS, for one thread. They throw ConnectionLost.
class HttpSocket {
 public:
  // `socket` must not block. Once `cancellation` is set, a write that makes no headway fails.
  explicit HttpSocket(Descriptor socket, std::stop_token cancellation = {});

  using RunAttempt = std::function<void(const std::function<void()>&)>;
  // As HttpService::run_large_write.
  void run_large_writes_with(RunAttempt run) { run_large_write_ = std::move(run); }

  // The caller makes it a client or a server. The first read or write shakes hands.
  SSL& start_tls(SSL_CTX& context);

  void finish_connecting(Micros deadline);
  // Returns 0 at the end of the stream.
  std::size_t read_some(std::span<char> into, Micros deadline);
  // Gives up if the peer takes nothing for `patience`.
  void write(std::initializer_list<std::string_view> parts, Micros patience);
  // Ends the output and drops the input. To close with input unread would reset the connection, and the peer
  // could lose the last answer. Returns false if the peer has reset it.
  bool linger(Micros deadline);
  // Tells the peer that TLS ends. If it closes without reading that, it resets the connection.
  void end_tls();
  // Whether a read would find bytes, or the end, by then.
  bool has_input(Micros deadline) const;

  int descriptor() const { return socket_.get(); }

 private:
  bool is_ready(short events, Micros deadline) const;
  void await_room(short events, Micros patience) const;
  // Keeps the errno that `call` leaves.
  void attempt_write(std::size_t bytes, const std::function<void()>& call) const;
  void write_plain(std::initializer_list<std::string_view> parts, Micros patience);
  void write_tls(std::string_view bytes, Micros patience);
  // The events that a TLS call waits for, or 0 at the end of the stream.
  short tls_wants() const;

  Descriptor socket_;
  std::stop_token cancellation_;
  OpensslHandle<SSL, SSL_free> tls_;
  RunAttempt run_large_write_;
};

}  // namespace grove
