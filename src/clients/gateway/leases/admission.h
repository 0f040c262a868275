#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "clients/gateway/leases/hold_keeper.h"
#include "clients/gateway/leases/open_rounds.h"
#include "clients/gateway/leases/recent_readings.h"
#include "clients/gateway/leases/sealer.h"
#include "clients/gateway/leases/verdict_report.h"
#include "clients/gateway/payloads/batch.h"
#include "clients/gateway/spool/spool.h"

namespace grove::gateway {

struct IntakeSettings {
  std::size_t max_spooled_readings = 2'000'000;
  std::size_t spool_slack_bytes = std::size_t{8} << 20;
  Micros lateness = 300 * second;
  Micros max_ahead = 60 * second;
  Reported reported = Reported::all;
};

struct Refusals {
  std::uint64_t count = 0;  // Proven retries are left out.
  std::string first;
  std::vector<std::size_t> offers;  // Their places in the batch.
};

// What the collector grants a new lease.
struct LeaseGrant {
  RoundClock clock;
  std::vector<Round> starts;  // By position: the first round that it may put into a row.
  Round sealed_below = 0;
  std::optional<OpenRounds> inheritance;
};

// What the gateway knows of one segment besides its lease.
struct Duty {
  std::vector<SensorId>
      sensors;              // Those that it should hold a lease on. None, if it is to give the segment up.
  bool is_standby = false;  // Another binding lease has them.
  Micros heard_at = 0;      // When the collector last answered, or the gateway began to ask.
};

// Decides which readings the gateway accepts. It does no I/O and is not thread-safe.
//
// An accepted reading cannot be refused later, because it is accepted only into an empty cell of a binding
// lease, at or after the lease's start and its seal. Such a lease never lapses, the collector finalizes no
// round before the seal, and the lease is given up only when all its readings have been answered.
class Admission {
 public:
  // A segment that the collector has not answered for this long no longer holds up the others.
  static constexpr Micros stall_time = 10 * second;

  // Keeps the disk. Serves no sensor until serve().
  Admission(IntakeSettings settings, SpoolDisk& disk, std::shared_ptr<const Campus> campus,
            VerdictReport::Output output, Instant now);

  // Moves to these sensors, in increasing order, of this campus. Leases that differ are drained and replaced.
  void serve(std::shared_ptr<const Campus> campus, std::span<const SensorId> sensors, Instant now);

  // False if senders should wait. While it is true, readings of stalled segments may be refused.
  bool has_room(Instant now);
  // The same but for a full spool, which still takes what was on its way.
  bool can_admit(Instant now);
  // Requires can_admit() or no offers. The batch is acknowledged once the spool's needed writes have ended.
  Refusals admit(const Batch& batch, Instant now);

  // For the uplinks.

  const Campus& campus() const { return *campus_; }
  const std::map<SegmentId, Duty>& duties() const { return duties_; }
  Duty& duty(SegmentId segment) { return duties_.at(segment); }
  bool is_full(const SpooledLease& lease) const;
  // Whether the lease should now take no more readings, and make way for another.
  bool should_leave(SpooledLease& lease, Instant now);
  void bind(SpooledLease& lease, const LeaseGrant& grant, Instant now);
  // Puts the heir in the place of a lease that has said goodbye, with the same filled cells.
  void succeed(SpooledLease& lease, LeaseTerms heir);
  // Reports the readings, and has them kept in a file unless they are saved.
  void answer(const SpooledLease& lease, std::span<const HeldReading> readings, Verdict verdict);
  // Whatever the lease still holds gets this verdict.
  void close(SpooledLease& lease, Verdict verdict);

  const IntakeSettings settings;
  Spool spool;
  Sealer sealer;
  VerdictReport report;
  HoldKeeper holds;

 private:
  // Where a sensor's readings go.
  struct Route {
    SpooledLease* lease = nullptr;
    std::uint32_t position = 0;
  };
  struct Readiness {
    bool all_are_bound = true;
    bool has_room = false;
  };

  Readiness assess(Instant now);
  void set_routes(const SpooledLease& lease, SpooledLease* target);
  std::optional<Verdict> accept(const Batch& batch, const Batch::Offer& offer, Round round, Instant now);
  Verdict refusal_of_segment(SensorId sensor) const;

  std::shared_ptr<const Campus> campus_;
  std::map<SegmentId, Duty> duties_;
  std::vector<Route> routes_;  // By sensor.
  std::vector<bool> accepts_;  // By segment, as of the last assess().
  std::optional<RoundClock> clock_;
  Micros takeover_until_ = 0;
  RecentReadings recent_;
};

}  // namespace grove::gateway
