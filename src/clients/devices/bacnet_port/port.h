#pragma once

#include "clients/devices/bacnet/client.h"
#include "io/net/event_loop.h"

namespace grove::bacnet {

// Gives a client its UDP sockets and its timer. It lives on the loop's thread.
class Port : EventLoop::Watcher {
 public:
  // Keeps the reference. It starts closed. Throws UserError if this machine lacks the address.
  Port(EventLoop& loop, IpAddress local);
  ~Port() override { close(); }

  // Throws UserError.
  void open();
  void close();

  // Of the local address's subnet.
  IpAddress broadcast_address() const { return broadcast_; }

  // Whatever uses the client from outside its callbacks does so within this.
  void with_client(const std::function<void(Client&)>& work);

 private:
  void on_ready(std::uint32_t epoll_events) override;
  void send(IpAddress to, ByteView datagram);
  void receive(const Descriptor& socket);

  EventLoop& loop_;
  const IpAddress local_;
  const IpAddress broadcast_;
  // The first sends. One that is bound to a single address hears no broadcasts, so a second does.
  std::vector<Descriptor> sockets_;
  Agenda agenda_;
  Client client_;
  Timer timer_;
};

}  // namespace grove::bacnet
