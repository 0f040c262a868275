#pragma once

#include <openssl/bio.h>

#include <memory>
#include <optional>
#include <stdexcept>

#include "base/machine.h"
#include "io/net/tls_context.h"

namespace grove {

class TlsFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One connection's TLS, from memory to memory. Every call appends what must be sent to `output`,
// even when it throws TlsFailure.
class TlsSession {
 public:
  static constexpr std::size_t max_record_bytes = 16'384;

  enum class Side : std::uint8_t { dialler, listener };

  TlsSession(const TlsContext& context, Side side);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes the handshake's part of `input`. Returns the peer once it has proved who it is.
  std::optional<Peer> shake_hands(ByteView& input, Bytes& output);
  // Of the certificate with which it has.
  std::uint32_t peer_key_generation() const;
  // Whether the authority of a context, which may be newer than its own, has signed that.
  bool is_peer_trusted_by(const TlsContext& context) const;
  // After the handshake: a secret that only the two ends of this session have.
  Bytes binding() const;
  // Returns the filled start of `room`, which must exceed `input` by max_record_bytes.
  ByteView decrypt(ByteView input, std::span<std::uint8_t> room, Bytes& output);
  // After decrypt(): it has nothing more to give before this many bytes have come.
  std::size_t awaited_bytes() const { return awaited_bytes_; }
  void encrypt(ByteView plaintext, Bytes& output);
  void change_key();
  // Otherwise OpenSSL frees its buffers after each record.
  void keep_buffers();

 private:
  struct Free {
    void operator()(SSL* ssl) const;
  };

  static const BIO_METHOD* memory_method();
  [[noreturn]] void fail() const;

  std::unique_ptr<SSL, Free> ssl_;
  ByteView input_;
  Bytes* output_ = nullptr;
  std::size_t awaited_bytes_ = 0;
};

}  // namespace grove
