#pragma once

#include "sim/network.h"

namespace grove::sim {

// One machine's way to a segment's relays. The network's paths go by segment, so only this can cut off a
// single machine. What it holds back meanwhile arrives later, as with TCP.
class Cable final : public Transport, public Machine {
 public:
  // Keeps the reference.
  explicit Cable(Host& host) : host(host) {}

  void set_cut(bool is_cut) {
    is_cut_ = is_cut;
    host.wake();
  }

  ConnectionId dial(const Peer& peer) override { return *open_.insert(host.dial(peer)).first; }
  void send(ConnectionId connection, ByteView bytes) override {
    if (flows()) return host.send(connection, bytes);
    held_.emplace_back(
        [this, connection, copy = Bytes(bytes.begin(), bytes.end())] { host.send(connection, copy); });
  }
  void close(ConnectionId connection) override {
    open_.erase(connection);
    pass([this, connection] { host.close(connection); });
  }
  void note_protocol_error(ConnectionId connection, std::string_view reason) override {
    host.note_protocol_error(connection, reason);
  }
  Transit transit(ConnectionId connection) const override { return host.transit(connection); }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    receive(connection, now, [=, this] { machine_->on_connected(connection, peer, now_); });
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    if (flows()) return machine_->on_bytes(connection, bytes, now);
    receive(connection, now, [this, connection, copy = Bytes(bytes.begin(), bytes.end())] {
      machine_->on_bytes(connection, copy, now_);
    });
  }
  void on_closed(ConnectionId connection, Micros now) override {
    receive(connection, now, [=, this] { machine_->on_closed(connection, now_); });
  }
  Micros poll(Micros now) override {
    for (now_ = now; !is_cut_ && !held_.empty(); held_.pop_front()) held_.front()();
    return machine_->poll(now);
  }

  void drive(Machine& machine) {
    machine_ = &machine;
    host.start(*this);
  }

  Host& host;

 private:
  bool flows() const { return !is_cut_ && held_.empty(); }
  void pass(std::function<void()> event) { flows() ? event() : held_.push_back(std::move(event)); }
  void receive(ConnectionId connection, Micros now, std::function<void()> event) {
    now_ = now;
    pass([this, connection, event = std::move(event)] {
      if (open_.contains(connection)) event();
    });
  }

  Machine* machine_ = nullptr;
  bool is_cut_ = false;
  Micros now_ = 0;
  std::set<ConnectionId> open_;
  std::deque<std::function<void()>> held_;
};

}  // namespace grove::sim
