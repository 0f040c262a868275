#include "io/http/http_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "base/assert.h"
#include "io/net/event_loop.h"

namespace grove {
namespace {

constexpr Micros cancellation_check = 100 * millisecond;
constexpr std::size_t max_parts = 3;
constexpr std::size_t large_write_bytes = std::size_t{64} << 10;
// Of a part, in one attempt. A reader that keeps up would otherwise let it last for the whole answer.
constexpr std::size_t max_write_bytes = std::size_t{512} << 10;
constexpr std::size_t tls_record_bytes = SSL3_RT_MAX_PLAIN_LENGTH;

[[noreturn]] void lose(int error) {
  throw ConnectionLost(error == ECONNREFUSED ? "nothing is listening"
                                             : std::generic_category().message(error));
}

void lose_unless_blocked() {
  if (errno != EAGAIN && errno != EINTR) lose(errno);
}

}  // namespace

HttpSocket::HttpSocket(Descriptor socket, std::stop_token cancellation)
    : socket_(std::move(socket)), cancellation_(std::move(cancellation)) {}

SSL& HttpSocket::start_tls(SSL_CTX& context) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
  tls_.reset(SSL_new(&context));
  if (!tls_ || SSL_set_fd(tls_.get(), socket_.get()) != 1) throw ConnectionLost(take_openssl_error());
  SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  // HTTP's own framing tells a cut message from a whole one.
  SSL_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  return *tls_;
}

bool HttpSocket::is_ready(short events, Micros deadline) const {
  pollfd awaited{.fd = socket_.get(), .events = events};
  for (Micros left = 0; (left = deadline - EventLoop::now()) > 0;) {
    const timespec timeout{left / second, left % second * 1000};
    if (ppoll(&awaited, 1, &timeout, nullptr) > 0) return true;
  }
  return false;
}

void HttpSocket::finish_connecting(Micros deadline) {
  if (!is_ready(POLLOUT, deadline)) lose(ETIMEDOUT);
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) lose(error);
}

short HttpSocket::tls_wants() const {
  const int system_error = errno;
  switch (SSL_get_error(tls_.get(), 0)) {
    case SSL_ERROR_WANT_READ:
      return POLLIN;
    case SSL_ERROR_WANT_WRITE:
      return POLLOUT;
    case SSL_ERROR_ZERO_RETURN:
      return 0;
    case SSL_ERROR_SYSCALL:
      ERR_clear_error();
      lose(system_error);
    default:
      throw ConnectionLost("TLS failed: " + take_openssl_error());
  }
}

std::size_t HttpSocket::read_some(std::span<char> into, Micros deadline) {
  GROVE_ASSERT(!into.empty());
  for (short wanted = POLLIN;;) {
    if (tls_) {
      ERR_clear_error();
      if (std::size_t size = 0; SSL_read_ex(tls_.get(), into.data(), into.size(), &size) == 1) return size;
      wanted = tls_wants();
      if (wanted == 0) return 0;
    } else {
      if (const ssize_t size = recv(socket_.get(), into.data(), into.size(), 0); size >= 0) return size;
      lose_unless_blocked();
    }
    if (!is_ready(wanted, deadline)) throw TimedOut();
  }
}

void HttpSocket::await_room(short events, Micros patience) const {
  const Micros deadline = EventLoop::now() + patience;
  while (!is_ready(events, std::min(deadline, EventLoop::now() + cancellation_check))) {
    if (cancellation_.stop_requested() || EventLoop::now() >= deadline) throw TimedOut();
  }
}

void HttpSocket::write(std::initializer_list<std::string_view> parts, Micros patience) {
  if (!tls_) return write_plain(parts, patience);
  std::string record;  // Small parts share one.
  for (std::string_view part : parts) {
    const std::size_t taken = std::min(part.size(), tls_record_bytes - record.size());
    record += part.substr(0, taken);
    if (taken == part.size()) continue;
    write_tls(std::exchange(record, {}), patience);
    write_tls(part.substr(taken), patience);
  }
  write_tls(record, patience);
}

void HttpSocket::attempt_write(std::size_t bytes, const std::function<void()>& call) const {
  if (!run_large_write_ || bytes < large_write_bytes) return call();
  int error = 0;
  run_large_write_([&] {
    call();
    error = errno;
  });
  errno = error;
}

void HttpSocket::write_plain(std::initializer_list<std::string_view> parts, Micros patience) {
  GROVE_ASSERT(parts.size() <= max_parts);
  std::array<iovec, max_parts> rest{};
  std::ranges::transform(parts, rest.begin(), [](std::string_view part) {
    return iovec{const_cast<char*>(part.data()), part.size()};
  });
  while (const std::size_t largest = std::ranges::max(rest, {}, &iovec::iov_len).iov_len) {
    std::array<iovec, max_parts> some = rest;
    msghdr message{.msg_iov = some.data()};
    for (iovec& part : some) {
      ++message.msg_iovlen;
      if (std::exchange(part.iov_len, std::min(part.iov_len, max_write_bytes)) > max_write_bytes) break;
    }
    ssize_t sent = 0;
    attempt_write(largest, [&] { sent = sendmsg(socket_.get(), &message, MSG_NOSIGNAL); });
    if (sent < 0) {
      lose_unless_blocked();
      await_room(POLLOUT, patience);
      continue;
    }
    for (iovec& part : rest) {
      const std::size_t gone = std::min<std::size_t>(sent, part.iov_len);
      part = {static_cast<char*>(part.iov_base) + gone, part.iov_len - gone};
      sent -= static_cast<ssize_t>(gone);
    }
  }
}

void HttpSocket::write_tls(std::string_view bytes, Micros patience) {
  while (!bytes.empty()) {
    ERR_clear_error();
    std::size_t sent = 0;
    bool has_sent = false;
    attempt_write(bytes.size(), [&] {
      has_sent = SSL_write_ex(tls_.get(), bytes.data(), std::min(bytes.size(), max_write_bytes), &sent) == 1;
    });
    if (has_sent) {
      bytes.remove_prefix(sent);
    } else if (const short wanted = tls_wants(); wanted != 0) {
      await_room(wanted, patience);
    } else {
      lose(EPIPE);
    }
  }
}

bool HttpSocket::has_input(Micros deadline) const {
  pollfd at_once{.fd = socket_.get(), .events = POLLIN};
  return (tls_ && SSL_has_pending(tls_.get()) == 1) || is_ready(POLLIN, deadline) || poll(&at_once, 1, 0) > 0;
}

void HttpSocket::end_tls() {
  if (tls_) SSL_shutdown(tls_.get());
}

bool HttpSocket::linger(Micros deadline) {
  shutdown(socket_.get(), SHUT_WR);
  std::array<char, tls_record_bytes> dropped;
  ssize_t size = 0;
  while (is_ready(POLLIN, deadline) && (size = recv(socket_.get(), dropped.data(), dropped.size(), 0)) > 0) {
  }
  return size >= 0;
}

}  // namespace grove
