#include "gateway/modbus/modbus_host.h"

#include <array>
#include <cerrno>
#include <system_error>

#include "base/errors.h"

namespace grove::gateway {
namespace {

constexpr Micros lookup_poll = 10 * millisecond;

bool is_ready(const std::shared_future<std::vector<SocketAddress>>& addresses) {
  return addresses.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

ModbusHost::ModbusHost(EventLoop& loop, Endpoint endpoint, Micros round, modbus::Listener& listener,
                       std::atomic<std::size_t>& dead_devices)
    : loop_(loop),
      endpoint_(std::move(endpoint)),
      poller_(*this, listener, round),
      all_dead_devices_(dead_devices),
      dial_timer_(loop, [this] { dial(); }),
      poller_timer_(loop, [this] {
        poller_.on_time(EventLoop::now());
        follow_poller();
      }) {}

ModbusHost::~ModbusHost() {
  close();
  all_dead_devices_ -= own_dead_devices_;
}

void ModbusHost::set_sensors(const std::vector<modbus::PolledSensor>& sensors) {
  poller_.set_sensors(sensors, EventLoop::now());
  follow_poller();
}

void ModbusHost::set_paused(bool is_paused) {
  poller_.set_paused(is_paused, EventLoop::now());
  follow_poller();
}

void ModbusHost::follow_poller() {
  poller_timer_.set(poller_.deadline());
  const std::size_t dead_devices = poller_.dead_devices();
  all_dead_devices_ += dead_devices - own_dead_devices_;
  own_dead_devices_ = dead_devices;
}

void ModbusHost::connect() {
  if (!addresses_.valid()) addresses_ = resolve(endpoint_);
  dial_timer_.set(0);
}

// A name is looked up again once each of its addresses has been tried.
void ModbusHost::dial() {
  if (!is_ready(addresses_)) return dial_timer_.set(EventLoop::now() + lookup_poll);
  const auto lookup = std::exchange(addresses_, {});
  try {
    const std::vector<SocketAddress>& addresses = lookup.get();
    const SocketAddress& address = addresses[next_address_];
    next_address_ = (next_address_ + 1) % addresses.size();
    if (next_address_ != 0) addresses_ = lookup;
    socket_ = start_connecting(address, {});
  } catch (const UserError& error) {
    return on_failure(error.what());
  }
  loop_.watch(socket_.get(), EPOLLOUT, *this);
}

// A request that does not fit means a peer that has long read nothing. The loop then reports the end.
void ModbusHost::send(ByteView bytes) {
  if (::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes))
    ::shutdown(socket_.get(), SHUT_RDWR);
}

void ModbusHost::close() {
  dial_timer_.set(never);
  if (socket_) loop_.unwatch(socket_.get());
  socket_ = {};
  is_connected_ = false;
}

void ModbusHost::on_ready(std::uint32_t epoll_events) {
  if (is_connected_ || (epoll_events & (EPOLLERR | EPOLLHUP)) != 0) return receive();
  is_connected_ = true;
  addresses_ = {};
  next_address_ = 0;
  loop_.watch(socket_.get(), EPOLLIN, *this);
  poller_.on_connected(EventLoop::now());
  follow_poller();
}

void ModbusHost::receive() {
  std::array<std::uint8_t, 1024> bytes{};
  const ssize_t count = ::recv(socket_.get(), bytes.data(), bytes.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) return on_failure(count == 0 ? "it hung up" : std::generic_category().message(errno));
  poller_.on_bytes(std::span(bytes).first(count), EventLoop::now());
  follow_poller();
}

void ModbusHost::on_failure(const std::string& cause) {
  close();
  if (next_address_ != 0) return dial_timer_.set(0);
  poller_.on_closed(cause, EventLoop::now());
  follow_poller();
}

}  // namespace grove::gateway
