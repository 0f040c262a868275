#include "io/net/listener.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace grove {
namespace {

constexpr Micros pause_time = 10 * millisecond;

}  // namespace

Listener::Listener(EventLoop& loop, const Endpoint& endpoint, Owner& owner)
    : loop_(loop),
      endpoint_(endpoint),
      owner_(owner),
      socket_(start_listening(endpoint)),
      resume_(loop, [this] { loop_.watch(socket_.get(), EPOLLIN, *this); }) {
  loop_.watch(socket_.get(), EPOLLIN, *this);
}

bool Listener::listens_on(const Endpoint& endpoint) const {
  return endpoint.host == endpoint_.host && endpoint.port == endpoint_.port &&
         endpoint.network_namespace == endpoint_.network_namespace;
}

// One a turn, so that a crowd of handshakes does not hold up the open connections.
void Listener::on_ready(std::uint32_t /*epoll_events*/) {
  if (!owner_.make_room(false)) return pause();
  if (has_descriptor_to_spare()) {
    Descriptor accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (accepted) return owner_.on_accepted(std::move(accepted));
    if (errno == EAGAIN || errno == ECONNABORTED) return;
  }
  if (!owner_.make_room(true)) pause();
}

bool Listener::has_descriptor_to_spare() const {
  return Descriptor(fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0)).spares(owner_.spared_descriptors());
}

void Listener::pause() {
  loop_.unwatch(socket_.get());
  resume_.set(EventLoop::now() + pause_time);
}

}  // namespace grove
