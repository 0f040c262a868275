#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/assert.h"
#include "io/net/byte_queue.h"
#include "io/net/event_loop.h"
#include "io/net/known_addresses.h"
#include "io/net/socket.h"
#include "io/net/tls_session.h"
#include "io/net/transport_limits.h"

namespace grove {

// One socket, from dialling or accepting through the handshake to its end.
class Connection final : private EventLoop::Watcher {
 public:
  // Called from the loop only, never from a Connection's public functions. Each may close() the
  // connection, but not destroy it.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool is_shut_out(const Peer& peer, std::uint32_t key_generation) const = 0;
    virtual const TlsContext& newest_context() const = 0;
    // As for Transport::set_gathering_time.
    virtual Micros gathering_time() const = 0;
    virtual void on_authenticated(Connection& connection) = 0;
    // It has `waited` this long to be read.
    virtual void on_plaintext(Connection& connection, ByteView plaintext, Micros waited) = 0;
    // Must close() it.
    virtual void on_failed(Connection& connection, const std::string& reason) = 0;
  };

  Connection(ConnectionId id, EventLoop& loop, Owner& owner, const TransportLimits& limits,
             TlsContext context);
  ~Connection() override { close(); }

  // Tries one of the addresses. With none, it fails soon.
  void dial(const Peer& peer, std::shared_ptr<KnownAddresses> addresses);
  void accept(Descriptor socket);
  // Has the owner told of a failure soon.
  void fail_soon(std::string reason);
  // After the owner has changed its mind about keys.
  void check_key_again();

  void keep_buffers() {
    GROVE_ASSERT(session_);
    session_->keep_buffers();
  }
  // Holds the bytes until flush(). Returns whether they are the first since the last one.
  bool queue(ByteView plaintext);
  void flush();
  // The owner hears nothing more.
  void close();

  Transit transit() const;
  Bytes binding() const { return session_ ? session_->binding() : Bytes(); }
  ConnectionId id() const { return id_; }
  // The one dialled, or the one that authenticated.
  const Peer& peer() const { return peer_; }
  bool dialled() const { return dialled_; }
  bool authenticated() const { return authenticated_; }
  // Whether the peer has sent a first message that deserved an answer.
  bool answered() const { return answered_; }
  Micros started() const { return started_; }
  const Descriptor& socket() const { return socket_; }

 private:
  enum class Stage : std::uint8_t { resolving, connecting, shaking_hands, open, failed, closed };

  struct Destination {
    std::shared_ptr<KnownAddresses> addresses;
    std::optional<SocketAddress> chosen;
  };

  void on_ready(std::uint32_t epoll_events) override;
  void on_timer();
  void connect_if_resolved();
  void finish_connecting();
  void receive();
  bool fail_if_shut_out(const Peer& proven);
  void await_rest_of_record(bool may_gather);
  void shake_hands(ByteView& input);
  void note_progress();
  bool encrypt_more();
  void want_to_write(bool wanted);

  ConnectionId id_;
  EventLoop& loop_;
  Owner& owner_;
  const TransportLimits& limits_;
  Stage stage_ = Stage::resolving;
  bool dialled_ = false;
  bool answered_ = false;
  bool authenticated_ = false;
  bool awaits_flush_ = false;
  bool wants_to_write_ = false;
  Descriptor socket_;
  std::optional<TlsSession> session_;
  ByteQueue plaintext_;
  ByteQueue ciphertext_;
  std::uint64_t bytes_under_key_ = 0;
  std::size_t low_water_bytes_ = 1;
  Micros gathering_until_ = never;

  TlsContext context_;
  Peer peer_;
  std::unique_ptr<Destination> destination_;  // Of a dial, until the peer has proved who it is.
  Micros started_ = EventLoop::now();
  std::size_t handshake_bytes_ = 0;
  std::string failure_;
  Timer timer_;
};

}  // namespace grove
