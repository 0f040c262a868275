#include "gateway/mqtt/broker_connection.h"

#include <fmt/format.h>
#include <poll.h>

#include <cerrno>
#include <cstring>

#include "io/net/socket.h"

namespace grove::gateway {
namespace {

using mqtt::BrokerError;

constexpr std::chrono::seconds step_timeout{10};

// Repeats `is_done`, which may wait for a tick.
template <class IsDone>
void await(const char* step, const std::stop_token& stop, IsDone is_done) {
  const auto deadline = std::chrono::steady_clock::now() + step_timeout;
  while (!is_done()) {
    if (stop.stop_requested() || std::chrono::steady_clock::now() > deadline) {
      throw BrokerError(fmt::format("{} takes too long", step));
    }
  }
}

bool poll_for(const Descriptor& socket, int events) {
  // A hang-up is reported even if no event is asked for.
  pollfd polled{.fd = events == 0 ? -1 : socket.get(), .events = static_cast<short>(events)};
  return ::poll(&polled, 1, BrokerConnection::tick.count()) > 0;
}

std::size_t moved_by_socket(ssize_t result) {
  if (result > 0) return result;
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  throw BrokerError(result == 0 ? std::string(BrokerConnection::closed) : std::strerror(errno));
}

Descriptor connect_to(const SocketAddress& address, const std::stop_token& stop) {
  Descriptor socket = start_connecting(address, {});
  await("connecting", stop, [&] { return poll_for(socket, POLLOUT); });
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) throw BrokerError(std::strerror(error));
  return socket;
}

}  // namespace

std::string session_name(const BrokerSettings& settings) {
  return fmt::format("mqtt {}:{} {}", settings.host, settings.port, settings.client_id);
}

TlsContext load_broker_tls(const BrokerSettings& settings) {
  if (!settings.tls) return nullptr;
  TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX* raw = context.get();
  const auto require = [](int result, const std::filesystem::path& file, const char* what) {
    if (result == 1) return;
    throw UserError(fmt::format("{} is not {}: {}", file.string(), what, take_openssl_error()));
  };
  SSL_CTX_set_min_proto_version(raw, TLS1_2_VERSION);
  SSL_CTX_set_verify(raw, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(raw, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // OpenSSL would ask for a passphrase at the terminal.
  SSL_CTX_set_default_passwd_cb(raw, [](char*, int, int, void*) { return -1; });
  if (settings.authority.empty()) {
    SSL_CTX_set_default_verify_paths(raw);
  } else {
    require(SSL_CTX_load_verify_file(raw, settings.authority.c_str()), settings.authority, "a PEM authority");
  }
  if (!settings.certificate.empty()) {
    require(SSL_CTX_use_certificate_chain_file(raw, settings.certificate.c_str()), settings.certificate,
            "a PEM certificate");
    require(SSL_CTX_use_PrivateKey_file(raw, settings.key.c_str(), SSL_FILETYPE_PEM) == 1 &&
                SSL_CTX_check_private_key(raw) == 1,
            settings.key, "the certificate's PEM key, without a passphrase");
  }
  return context;
}

BrokerConnection::BrokerConnection(const BrokerSettings& settings, const TlsContext& tls,
                                   const std::stop_token& stop) {
  try {
    connect(settings, stop);
  } catch (const UserError& error) {
    throw BrokerError(error.what());
  }
  if (tls) shake_hands(settings.host, tls, stop);
}

void BrokerConnection::connect(const BrokerSettings& settings, const std::stop_token& stop) {
  const auto lookup = resolve({settings.host, settings.port});
  await("looking up its name", stop, [&] { return lookup.wait_for(tick) == std::future_status::ready; });
  for (const SocketAddress& address : lookup.get()) {
    try {
      socket_ = connect_to(address, stop);
      return;
    } catch (const std::runtime_error&) {
      if (stop.stop_requested() || &address == &lookup.get().back()) throw;
    }
  }
}

void BrokerConnection::shake_hands(const std::string& host, const TlsContext& tls,
                                   const std::stop_token& stop) {
  ssl_.reset(SSL_new(tls.get()));
  SSL* ssl = ssl_.get();
  SSL_set_fd(ssl, socket_.get());
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) != 1 &&
      (SSL_set1_host(ssl, host.c_str()) != 1 || SSL_set_tlsext_host_name(ssl, host.c_str()) != 1)) {
    throw BrokerError("TLS: its name is not valid: " + take_openssl_error());
  }
  await("the TLS handshake", stop, [&] {
    if (moved_by_tls(SSL_connect(ssl)) > 0) return true;
    poll_for(socket_, SSL_want_write(ssl) ? POLLOUT : POLLIN);
    return false;
  });
}

void BrokerConnection::wait(bool to_read, bool to_write) const {
  if (to_read && (read_error_ || (ssl_ && SSL_pending(ssl_.get()) > 0))) return;
  poll_for(socket_, (to_read ? POLLIN : 0) | (to_write ? POLLOUT : 0));
}

std::size_t BrokerConnection::read(std::span<std::uint8_t> room) {
  if (read_error_) std::rethrow_exception(read_error_);
  std::size_t filled = 0;
  try {
    while (filled < room.size()) {
      const std::size_t count = read_some(room.subspan(filled));
      if (count == 0) break;
      filled += count;
    }
  } catch (const BrokerError&) {
    if (filled == 0) throw;
    read_error_ = std::current_exception();
  }
  return filled;
}

std::size_t BrokerConnection::read_some(std::span<std::uint8_t> room) {
  return ssl_ ? moved_by_tls(SSL_read(ssl_.get(), room.data(), static_cast<int>(room.size())))
              : moved_by_socket(::recv(socket_.get(), room.data(), room.size(), 0));
}

std::size_t BrokerConnection::write(ByteView bytes) {
  if (read_error_) std::rethrow_exception(read_error_);
  if (bytes.empty()) return 0;
  return ssl_ ? moved_by_tls(SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())))
              : moved_by_socket(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

std::size_t BrokerConnection::moved_by_tls(int result) const {
  switch (SSL_get_error(ssl_.get(), result)) {
    case SSL_ERROR_NONE:
      return result;
    case SSL_ERROR_WANT_READ:
    case SSL_ERROR_WANT_WRITE:
      return 0;
    case SSL_ERROR_SSL: {
      const std::string reason = take_openssl_error();
      const long verified = SSL_get_verify_result(ssl_.get());
      throw BrokerError("TLS: " + (verified == X509_V_OK ? reason : X509_verify_cert_error_string(verified)));
    }
    default:
      ERR_clear_error();
      throw BrokerError(std::string(closed));
  }
}

}  // namespace grove::gateway
