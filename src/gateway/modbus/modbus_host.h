#pragma once

#include <atomic>
#include <future>
#include <vector>

#include "clients/devices/modbus/poller.h"
#include "io/net/event_loop.h"
#include "io/net/socket.h"

namespace grove::gateway {

// Gives the poller of one host and port its socket and its timer. It lives on the loop's thread.
class ModbusHost : modbus::Wire, EventLoop::Watcher {
 public:
  // Keeps the references, and adds its dead devices to `dead_devices` while it lives.
  ModbusHost(EventLoop& loop, Endpoint endpoint, Micros round, modbus::Listener& listener,
             std::atomic<std::size_t>& dead_devices);
  ~ModbusHost() override;

  void set_sensors(const std::vector<modbus::PolledSensor>& sensors);
  void set_paused(bool is_paused);
  Micros unsure_from() const { return poller_.unsure_from(); }

 private:
  void connect() override;
  void send(ByteView bytes) override;
  void close() final;
  void on_ready(std::uint32_t epoll_events) override;

  void dial();
  void receive();
  void on_failure(const std::string& cause);
  void follow_poller();

  EventLoop& loop_;
  const Endpoint endpoint_;
  modbus::Poller poller_;
  std::atomic<std::size_t>& all_dead_devices_;
  std::size_t own_dead_devices_ = 0;
  std::shared_future<std::vector<SocketAddress>> addresses_;
  std::size_t next_address_ = 0;
  Descriptor socket_;
  bool is_connected_ = false;
  Timer dial_timer_;
  Timer poller_timer_;
};

}  // namespace grove::gateway
