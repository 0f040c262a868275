#pragma once

#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "clients/gateway/leases/hold_keeper.h"
#include "clients/gateway/leases/open_rounds.h"
#include "clients/gateway/leases/ownership.h"
#include "clients/gateway/leases/recent_readings.h"
#include "clients/gateway/leases/round_feed.h"
#include "clients/gateway/leases/sealer.h"
#include "clients/gateway/leases/verdict_report.h"
#include "clients/gateway/payloads/batch.h"
#include "clients/gateway/payloads/sensor_runs.h"
#include "clients/gateway/spool/spool.h"
#include "protocol/ledger/former_ids.h"

namespace grove::gateway {

struct IntakeSettings {
  std::size_t max_spooled_readings = std::numeric_limits<std::size_t>::max();
  std::size_t max_spooled_bytes = std::size_t{512} << 20;
  std::size_t spool_slack_bytes = Spool::usual_slack_bytes;
  Micros lateness = 300 * second;
  Micros max_ahead = 60 * second;
  Reported reported = Reported::all;
  std::vector<std::string> sessions;  // The names of its sessions at brokers.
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
  FormerLease identity;
  std::span<const LeaseRun> runs;
};

// Decides which readings the gateway accepts. It does no I/O and is not thread-safe.
//
// An accepted reading cannot be refused later, because it is accepted only into an empty cell of a binding
// lease, at or after the lease's start and its seal. Such a lease never lapses, the collector finalizes no
// round before the seal, and the lease is given up only when all its readings have been answered. Between
// two leases it is deferred, into a cell that the collector keeps open for the heir.
class Admission final : public FeedListener {
 public:
  // Keeps the disk. Serves no sensor until serve().
  Admission(IntakeSettings settings, SpoolDisk& disk, std::shared_ptr<const Campus> campus,
            VerdictReport::Output output, Instant now);

  // Moves to these sensors, in increasing order, of this campus. Leases that differ are drained and replaced.
  void serve(std::shared_ptr<const Campus> campus, std::span<const SensorId> sensors, Instant now);

  // Moves the ownership on, and does what its new phase asks for. Call it several times a second, and poll
  // the uplinks when the phase or the doubts have changed.
  void review(Instant now);
  // Delivers the spool and gives up every lease. The inputs must have stored their last notes.
  void hand_over(Instant now);
  // Withdraws the requests for leases that have no readings and no heritage, and returns their segments.
  std::vector<SegmentId> withdraw_requests();

  // False if senders should wait. While it is true, readings of stalled segments may be refused.
  bool has_room(Instant now);
  // False if the gateway does not serve, or if a sensor of the batch is about to get its lease. A full spool
  // still takes what was on its way.
  bool can_admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs = {});
  // Requires can_admit() or no offers. The batch is acknowledged once the spool's needed writes have ended.
  // The batch's runs only make it faster.
  Refusals admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs = {});

  // For the uplinks. They are in admission_leases.cpp.

  const Campus& campus() const { return *campus_; }
  // By segment, the sensors that it should now hold a lease on. None, if it is to give the segment up.
  const std::map<SegmentId, std::vector<SensorId>>& duties() const { return duties_; }
  const std::vector<SensorId>& duty(SegmentId segment) const { return duties_.at(segment); }
  // Whether the segment has sensors for this gateway, now or later.
  bool is_wanted(SegmentId segment) const { return ownership.titles().at(segment).is_wanted; }
  bool any_retired(std::span<const SensorId> sensors) const;
  bool is_full(const SpooledLease& lease) const;
  // Whether the lease should now make way for another.
  bool should_leave(SpooledLease& lease, Instant now);
  // Whether this segment's bequest is the one to carry the inputs' notes.
  bool carries_notes(SegmentId segment);

  SpooledLease& open(SegmentId segment, std::uint64_t token, Instant now);
  void bind(SpooledLease& lease, const LeaseGrant& grant, Instant now);
  // Another gateway has the lease's sensors.
  void stand_by(SpooledLease& lease, Instant now);
  // Puts the heir in the place of a lease that has said goodbye, with the same filled cells.
  void succeed(SpooledLease& lease, Instant now);
  // The collector was restored to an earlier point of the lease, as in Spool::rewind().
  void rewind(SpooledLease& lease, const LeaseProgress& collector);
  // The collector does not know the lease. A new one delivers what it can of its readings.
  void start_over(SpooledLease& lease, std::uint64_t token, Instant now);
  // Reports the readings, and has them kept in a file unless they are saved.
  void on_answered(const SpooledLease& lease, std::span<const HeldReading> readings,
                   Verdict verdict) override;
  void on_answered(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict) override;
  // Whatever the lease still holds gets this verdict.
  void close(SpooledLease& lease, Verdict verdict, Instant now);

  const IntakeSettings settings;
  Spool spool;
  Sealer sealer;
  VerdictReport report;
  HoldKeeper holds;
  Ownership ownership;

 private:
  // Where a sensor's readings go.
  struct Route {
    SpooledLease* lease = nullptr;
    std::uint32_t position = 0;
  };

  struct Rejection {
    const Batch::Offer* offer = nullptr;
    Verdict verdict = Verdict::duplicate;
    bool may_be_retry = false;
  };

  void assign_duties(Instant now);
  // The sensors that the gateway holds in this one's segment.
  std::span<const SensorId> leased_beside(SensorId sensor) const;
  bool is_still_leased(SensorId former) const;
  bool must_let_go_before(SensorId moved) const;
  bool is_calm() const;
  bool assess(Instant now);
  bool is_awaited(SensorId sensor, Instant now) const;
  std::optional<Verdict> refusal_of_route(SensorId sensor) const;
  std::size_t store_run(const SensorTable& table, const SensorRuns::Run& run, Micros horizon);
  std::optional<Verdict> accept(const Batch& batch, const Batch::Offer& offer, Instant now);
  std::optional<Verdict> store(Route route, const Batch& batch, const Batch::Offer& offer, Round round,
                               Instant now);
  std::optional<Verdict> defer(Route route, const Batch& batch, const Batch::Offer& offer, Round round);
  Refusals refuse(const Batch& batch, std::span<const Rejection> rejections, const std::vector<bool>& proofs);
  void end_hold(const Batch& batch, const Batch::HoldEnd& end, Instant now);
  Verdict refusal_of_segment(SensorId sensor) const;

  LeaseTerms terms_for(SegmentId segment, std::uint64_t token, std::vector<SensorId> sensors) const;
  void set_routes(const SpooledLease& lease, SpooledLease* target);
  void follow_lease(SegmentId segment, Instant now);
  void inherit(SpooledLease& lease, const OpenRounds& open, bool has_all_cells, Instant now);
  void take_deferred(SpooledLease& lease, bool is_heir, Instant now);
  void give_up(const Deferred& item, Verdict verdict);
  void forget_retries();
  void forget_sessions();
  void clear_note(const std::string& key);

  std::shared_ptr<const Campus> campus_;
  std::vector<SensorId> wanted_;
  std::vector<FormerId> former_ids_;  // Of those.
  std::vector<SensorId> first_ids_;   // By sensor: the id that it had before any edit.
  std::map<SegmentId, std::vector<SensorId>> duties_;
  // Moved sensors that are not asked for yet, each with an id in the segment whose lease must change first.
  std::map<SensorId, SensorId> moving_;
  std::vector<Route> routes_;                // By sensor.
  std::vector<bool> accepts_;                // By segment, as of the last assess().
  std::optional<std::uint64_t> calm_terms_;  // The spool's version, if every lease took readings then.
  std::optional<RoundClock> clock_;
  Phase followed_phase_ = Phase::standby;
  std::optional<std::uint64_t> served_term_;
  std::optional<SegmentId> notes_carrier_;
  RecentReadings recent_;
};

}  // namespace grove::gateway
