#pragma once

#include <map>
#include <vector>

#include "gateway/host/link_pace.h"
#include "gateway/host/uplink.h"
#include "gateway/inputs/intake.h"
#include "gateway/process/link_wakes.h"
#include "gateway/process/processor_use.h"
#include "io/deploy/deployment.h"
#include "io/net/tls_transport.h"

namespace grove::gateway {

// An uplink for each segment, each with the segment's own key and connections. For the loop's thread.
class SegmentLinks {
 public:
  // Keeps the references.
  SegmentLinks(EventLoop& loop, const Deployment& deployment, Intake& intake, LinkWakes& wakes,
               std::function<void()> request_campus)
      : loop_(loop),
        deployment_(deployment),
        intake_(intake),
        wakes_(wakes),
        request_campus_(std::move(request_campus)) {}

  // Opens or renews the link of each segment that the host needs one for, and wakes them
  // all. Throws UserError if a segment's folder cannot be used, after it has seen to the others.
  void follow_host();
  void wake(SegmentId segment);
  // Call it several times a second.
  void review_pace(Micros now);
  // Over the first link that has a way to the collector. The others only show that the gateway is alive.
  void tell_troubles(const std::vector<Trouble>& troubles);

 private:
  // Drives an uplink, and keeps the inputs' threads off the admission while that uses it.
  struct Link final : Machine {
    Link(SegmentLinks& links, SegmentId segment, SegmentId id, const Campus& campus, Host& host);

    void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
      uplink.on_connected(connection, peer, now);
    }
    void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
      uplink.on_bytes(connection, bytes, now);
    }
    void on_closed(ConnectionId connection, Micros now) override { uplink.on_closed(connection, now); }
    Micros poll(Micros now) override;
    Micros exchange(Micros now);
    Micros look_for_edit(Micros now);
    void set_network(NetworkSettings network, const Campus& campus);
    void read_network_again();
    Micros try_other_addresses(Micros now);

    SegmentLinks& links;
    Intake& intake;
    SegmentId segment;
    SegmentId id;  // Of the segment whose key it uses.
    std::string name;
    std::vector<NodeId> relays;
    double mbps;
    TlsTransport transport;
    Uplink uplink;
    Micros passes_rounds_at = 0;
    Micros unserved_since = never;
    Micros next_look = never;
    std::vector<NetworkSettings> networks;  // The settings', and the campus's if a relay has moved.
    std::size_t turn = 0;
    Micros next_turn = never;
  };

  EventLoop& loop_;
  const Deployment& deployment_;
  Intake& intake_;
  LinkWakes& wakes_;
  std::function<void()> request_campus_;
  std::shared_ptr<const Campus> campus_;  // That the links follow.
  std::map<SegmentId, Link> links_;
  ProcessorUse use_;
  LinkPace pace_;
};

}  // namespace grove::gateway
