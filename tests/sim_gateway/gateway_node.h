#pragma once

#include <deque>
#include <map>
#include <optional>

#include "clients/gateway/leases/uplink.h"
#include "clients/gateway/sensor_choice.h"
#include "sim/replica_node.h"
#include "support/memory_spool_disk.h"

namespace grove::sim {

// The Unix time at which the network's time is 0.
inline constexpr Micros true_clock_offset = 1'800'000'000 * second;

// A gateway's real logic on a disk whose writes take time, and are cut short by a crash.
class GatewayNode final : private gateway::UplinkHost {
 public:
  using OnSaved = std::function<void(Round round, SensorId sensor)>;

  GatewayNode(Stage& stage, gateway::SensorChoice choice, gateway::IntakeSettings settings, OnSaved on_saved);

  // Attaches as release 0.2.0 did, with a lease that does not bind, and stops with a spool of format 1 that
  // holds these steps for the segment's first sensor in this round. False if no lease was granted in time.
  bool run_former_release(const Segment& segment, Round round, std::uint64_t steps);
  // With a brief absence it serves on if the collector cannot be asked, so it must not have been retired.
  void start(Micros absence = 0);
  void crash();
  // Gives up its leases, and takes no more readings until it has been started again.
  void hand_over();
  // Like an HTTP request. `on_answer` hears whether it was acknowledged, unless a crash comes first.
  // False if the gateway has no room.
  bool offer(SensorId sensor, Micros unix_time, std::uint64_t steps, std::function<void(bool)> on_answer);

  bool up() const { return admission_.has_value(); }
  bool has_leases() const { return !admission_->spool.leases().empty(); }
  // Only while it serves may it be subscribed. A session that it began must end with the term.
  const gateway::Ownership& ownership() const { return admission_->ownership; }
  bool is_drained() const { return admission_->spool.reading_count() == 0; }
  bool has_lost_readings() const { return !disk_.undelivered.empty(); }

  Micros clock_error = 0;

 private:
  struct Link {
    Host* host = nullptr;
    std::vector<NodeId> relays;
    std::optional<gateway::Uplink> uplink;
  };
  struct Request {
    std::uint64_t writes_needed = 0;
    std::function<void()> answer;
  };

  Micros unix_time() override { return true_clock_offset + stage_.network.now() + clock_error; }
  std::uint64_t new_token() override { return stage_.random.bits() | 1; }
  void request_write() override;
  void request_campus() override;
  void note(SegmentId segment, const std::string& text) override;

  gateway::Instant now() { return {stage_.network.now(), unix_time()}; }
  void later(Micros delay, std::function<void()> action);
  void serve();
  void tick();
  void end_write();
  void read_verdicts(std::string_view lines);

  Stage& stage_;
  gateway::SensorChoice choice_;
  gateway::IntakeSettings settings_;
  OnSaved on_saved_;
  testing::MemorySpoolDisk disk_;
  std::shared_ptr<const Campus> campus_;
  std::map<SegmentId, Link> links_;
  std::uint64_t life_ = 0;

  std::optional<gateway::SensorTable> table_;
  std::optional<gateway::Admission> admission_;
  std::optional<gateway::SpoolWrite> write_;
  std::deque<Request> requests_;
  std::pair<gateway::Phase, std::uint64_t> followed_;  // The ownership's phase and doubts, at the last tick.
};

}  // namespace grove::sim
