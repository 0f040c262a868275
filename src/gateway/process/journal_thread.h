#pragma once

#include <atomic>
#include <thread>

#include "gateway/hosts/envoy.h"
#include "gateway/hosts/forwarded_requests.h"
#include "gateway/hosts/forwarder.h"
#include "gateway/hosts/host_network.h"
#include "gateway/inputs/line_writer.h"
#include "gateway/process/gateway.h"
#include "gateway/process/segment_guard.h"
#include "gateway/process/slow_hosts.h"

namespace grove::gateway {

// Runs the scribe and the connections to the other hosts on a thread of their own, since they wait for the
// disk.
class JournalThread final : private Machine {
 public:
  // Keeps the references. It listens at once, and throws UserError if it cannot.
  JournalThread(Intake& intake, SpoolFolder& folder, LineWriter& writer, const NetworkSettings& of_a_segment,
                const GatewaySettings& settings, journal::Run run, JournalLimits limits);
  JournalThread(const JournalThread&) = delete;
  ~JournalThread() override;

  const std::string& address() const { return address_; }
  Forwarder& forwarder() { return forwarder_; }
  // These are for any thread. The journal ends after a failure.
  void start(std::function<void(std::exception_ptr)> on_failure);
  void wake();
  std::vector<Trouble> troubles() const;
  TimeSpent syncs() const { return slow_hosts_.syncs(); }
  void reconfigure(NetworkSettings of_a_segment, std::shared_ptr<const Campus> campus);

 private:
  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    scribe_.on_connected(connection, peer, now, network_.shares_keys(connection));
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    scribe_.on_bytes(connection, bytes, now);
  }
  void on_closed(ConnectionId connection, Micros now) override { scribe_.on_closed(connection, now); }
  Micros poll(Micros now) override;
  bool exchange();
  std::optional<Forwarder::Primary> find_primary() const;
  void seek_missing_member(Micros now);

  Intake& intake_;
  const SpoolFolder& folder_;
  EventLoop loop_;
  HostNetwork network_;
  const std::string address_;
  SegmentGuard guard_;
  SlowHosts slow_hosts_;
  Scribe scribe_;
  Envoy envoy_;
  std::atomic<bool> is_woken_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::uint64_t writes_ended_ = 0;
  Forwarder forwarder_;
  ForwardedRequests forwarded_;
  std::jthread thread_;
};

}  // namespace grove::gateway
