#include "io/net/tls_session.h"

#include <openssl/ssl.h>

#include <cstring>
#include <utility>

#include "base/assert.h"
#include "io/keys/identity.h"
#include "io/keys/openssl_handles.h"

namespace grove {

void TlsSession::Free::operator()(SSL* ssl) const { SSL_free(ssl); }

// OpenSSL's own memory BIOs would add a copy each way and two buffers to every connection.
const BIO_METHOD* TlsSession::memory_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "grove");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* room, std::size_t size, std::size_t* taken) {
      auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      ByteView& input = session.input_;
      *taken = std::min(size, input.size());
      // Without read-ahead, OpenSSL asks for exactly the rest of a header or a record.
      session.awaited_bytes_ = size - *taken;
      if (*taken == 0) {
        BIO_set_retry_read(bio);
        return 0;
      }
      std::memcpy(room, input.data(), *taken);
      input = input.subspan(*taken);
      return 1;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* bytes, std::size_t size, std::size_t* written) {
      ByteWriter(*static_cast<TlsSession*>(BIO_get_data(bio))->output_).raw(as_bytes({bytes, size}));
      *written = size;
      return 1;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context, Side side) : ssl_(SSL_new(context.get())) {
  BIO* bio = ssl_ ? BIO_new(memory_method()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  (side == Side::dialler ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

std::optional<Peer> TlsSession::shake_hands(ByteView& input, Bytes& output) {
  input_ = input;
  output_ = &output;
  const int result = SSL_do_handshake(ssl_.get());
  input = std::exchange(input_, {});
  if (result != 1) {
    if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) fail();
    return std::nullopt;
  }
  std::optional<Peer> peer = read_identity(*SSL_get0_peer_certificate(ssl_.get()));
  if (!peer) throw TlsFailure("the certificate names no relay, replica or source");
  return peer;
}

std::uint32_t TlsSession::peer_key_generation() const {
  return read_key_generation(*SSL_get0_peer_certificate(ssl_.get()));
}

Bytes TlsSession::binding() const {
  constexpr std::string_view label = "EXPORTER-Channel-Binding";  // RFC 9266.
  constexpr std::size_t binding_bytes = 32;
  Bytes secret(binding_bytes);
  const int status = SSL_export_keying_material(ssl_.get(), secret.data(), secret.size(), label.data(),
                                                label.size(), nullptr, 0, 0);
  return status == 1 ? secret : Bytes();
}

bool TlsSession::is_peer_trusted_by(const TlsContext& context) const {
  if (SSL_get_SSL_CTX(ssl_.get()) == context.get()) return true;
  const OpensslHandle<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  const bool is_trusted = check &&
                          X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context.get()),
                                              SSL_get0_peer_certificate(ssl_.get()), nullptr) == 1 &&
                          X509_verify_cert(check.get()) == 1;
  ERR_clear_error();
  return is_trusted;
}

ByteView TlsSession::decrypt(ByteView input, std::span<std::uint8_t> room, Bytes& output) {
  GROVE_ASSERT(room.size() >= input.size() + max_record_bytes);
  input_ = input;
  output_ = &output;
  std::size_t filled = 0;
  while (!input_.empty()) {
    std::size_t size = 0;
    if (SSL_read_ex(ssl_.get(), room.data() + filled, room.size() - filled, &size) != 1) {
      // What came before a closing alert still counts. The end of the stream follows it.
      if (!input_.empty() || !SSL_want_read(ssl_.get())) {
        if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_ZERO_RETURN || filled == 0) fail();
      }
      break;
    }
    filled += size;
  }
  input_ = {};
  return room.first(filled);
}

void TlsSession::encrypt(ByteView plaintext, Bytes& output) {
  output_ = &output;
  std::size_t written = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written) != 1) fail();
}

void TlsSession::change_key() {
  if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) fail();
}

void TlsSession::keep_buffers() { SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS); }

void TlsSession::fail() const {
  if (ERR_peek_error() == 0) throw TlsFailure("closed by the peer");
  const std::string reason = take_openssl_error();
  const long verdict = SSL_get_verify_result(ssl_.get());
  if (verdict == X509_V_OK) throw TlsFailure(reason);
  throw TlsFailure(std::string("its certificate is not from this deployment's authority: ") +
                   X509_verify_cert_error_string(verdict));
}

}  // namespace grove
