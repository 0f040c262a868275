#pragma once

#include "gateway/host/uplink.h"
#include "sim_gateway/cable.h"
#include "sim_gateway/gateway_machine.h"

namespace grove::sim {

// A host's uplinks, one for each of its segments.
class HostLinks {
 public:
  // Keeps the references.
  HostLinks(GatewayMachine& machine, gateway::Host& host) : machine_(machine), host_(host) {}
  HostLinks(const HostLinks&) = delete;

  // Call it whenever the host's segments may have changed.
  void follow_host();
  void follow_cut();
  void wake(SegmentId segment);
  void show_life();
  void set_paused(bool is_paused);
  // They do nothing more.
  void hang_up(bool peers_notice);

 private:
  struct Link final : Machine {
    Link(HostLinks& links, SegmentId segment, Host& host);

    void on_connected(ConnectionId id, const Peer& peer, Micros now) override {
      uplink.on_connected(id, peer, now);
    }
    void on_bytes(ConnectionId id, ByteView bytes, Micros now) override { uplink.on_bytes(id, bytes, now); }
    void on_closed(ConnectionId id, Micros now) override { uplink.on_closed(id, now); }
    Micros poll(Micros now) override;

    GatewayMachine& machine;
    Cable cable;
    gateway::Uplink uplink;
  };

  GatewayMachine& machine_;
  gateway::Host& host_;
  std::map<SegmentId, Link> links_;
};

}  // namespace grove::sim
