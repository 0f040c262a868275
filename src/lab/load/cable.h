#pragma once

#include <limits>
#include <set>

#include "base/machine.h"

namespace grove::load {

// Stands between a machine that only dials and its transport. While it is unplugged, each side meets silence.
class Cable final : public Transport {
 public:
  // Keeps the reference.
  explicit Cable(Transport& network) : network_(network) {}

  // The machine must be given no event while this holds.
  bool is_unplugged() const { return is_unplugged_; }
  void unplug() { is_unplugged_ = true; }
  // The connections have lost bytes, so all are closed, and `machine` hears that.
  void plug_in(Machine& machine, Micros now);
  // Call it when the machine is told that a connection has closed.
  void forget(ConnectionId connection) { open_.erase(connection); }

  ConnectionId dial(const Peer& peer) override;
  void send(ConnectionId connection, ByteView bytes) override;
  void close(ConnectionId connection) override;
  void note_protocol_error(ConnectionId connection, std::string_view reason) override {
    network_.note_protocol_error(connection, reason);
  }
  Transit transit(ConnectionId connection) const override {
    return is_unplugged_ ? Transit() : network_.transit(connection);
  }
  Micros lag() const override { return network_.lag(); }

 private:
  // The network counts its connections from 1, so it never gets this far.
  static constexpr ConnectionId first_unanswered = std::numeric_limits<ConnectionId>::max() / 2;

  Transport& network_;
  bool is_unplugged_ = false;
  ConnectionId next_unanswered_ = first_unanswered;
  std::set<ConnectionId> open_;       // As far as the machine knows.
  std::set<ConnectionId> abandoned_;  // The machine has closed these, and the network has yet to.
};

}  // namespace grove::load
