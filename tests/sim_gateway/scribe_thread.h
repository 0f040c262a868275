#pragma once

#include "sim_gateway/gateway_machine.h"

namespace grove::sim {

// Stands for a JournalThread and its HostNetwork, around the real Scribe.
class ScribeThread final : public Machine {
 public:
  // Keeps the references.
  ScribeThread(GatewayMachine& machine, gateway::Host& host, std::function<void()> on_written);

  // Has the hosts that should dial this one, and do not, ask the keeper who else there is.
  void knock();

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override { scribe_.on_closed(connection, now); }
  Micros poll(Micros now) override;

 private:
  void note_shrinking(Micros now);
  bool shares_journal(const GatewayMachine* other) const {
    return other != nullptr && other->disk.record.journal == machine_.disk.record.journal;
  }

  GatewayMachine& machine_;
  gateway::Host& host_;
  std::function<void()> on_written_;
  gateway::Scribe scribe_;
  Micros busy_until_ = 0;
};

}  // namespace grove::sim
