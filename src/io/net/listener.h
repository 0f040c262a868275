#pragma once

#include "io/net/event_loop.h"
#include "io/net/socket.h"

namespace grove {

// A listening socket that takes connections only as fast as its owner has room for them.
class Listener final : private EventLoop::Watcher {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Whether one more connection may be taken now. It may close another to that end.
    virtual bool make_room(bool out_of_descriptors) = 0;
    virtual void on_accepted(Descriptor socket) = 0;
    // How many descriptors its connections leave to the rest of the process, which cannot do without files.
    virtual int spared_descriptors() const { return 32; }
  };

  Listener(EventLoop& loop, const Endpoint& endpoint, Owner& owner);
  ~Listener() override { loop_.unwatch(socket_.get()); }

  bool listens_on(const Endpoint& endpoint) const;
  std::uint16_t port() const { return local_port(socket_); }

 private:
  void on_ready(std::uint32_t epoll_events) override;
  bool has_descriptor_to_spare() const;
  void pause();

  EventLoop& loop_;
  Endpoint endpoint_;
  Owner& owner_;
  Descriptor socket_;
  Timer resume_;
};

}  // namespace grove
