#pragma once

#include <limits>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "clients/gateway/leases/blocked_moves.h"
#include "clients/gateway/leases/hold_keeper.h"
#include "clients/gateway/leases/hold_ways.h"
#include "clients/gateway/leases/moved_sensors.h"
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
#include "protocol/ledger/namesakes.h"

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
  std::uint64_t parked_count = 0;   // Of those, all that are kept. Their verdicts come later.
  // The places of those, and of a broker's held values that a newer one may yet take all rounds from.
  std::vector<std::size_t> undecided;
};

enum class Sender : std::uint8_t {
  hears_refusals,
  broker,  // It drops what is refused without a word to the publisher, and keeps what is not read.
};

// What the collector grants a new lease.
struct LeaseGrant {
  RoundClock clock;
  std::vector<Round> starts;  // By position: the first round that it may put into a row.
  Round sealed_below = 0;
  std::optional<OpenRounds> inheritance;
  HistoryId history = 0;
  std::uint64_t incarnation = 0;
  std::span<const LeaseRun> runs;
  Estate estate;                      // Of the last holder, even if its lease ended with no successor.
  std::uint64_t untouched_since = 0;  // As in a ClaimAnswer.
  std::span<const Legacy> legacies;
  std::span<const SensorsFrom> new_ids_from;  // As in ClaimRemarks.
  std::span<const FormerHold> former_holds;   // Likewise.
  std::optional<LoggedLease> logged;          // Likewise.
};

// Decides which readings the gateway accepts. It does no I/O and is not thread-safe.
//
// An accepted reading cannot be refused later, because it is accepted only into an empty cell of a binding
// lease, at or after the lease's start and its seal. Such a lease never lapses, the collector finalizes no
// round before the seal, and the lease is given up only when all its readings have been answered. Between
// two leases it is deferred, into a cell that the collector keeps open for the heir. A reading without any
// lease is parked, and neither accepted nor refused until there is one.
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

  // The collector's API has listed the binding leases, each by its segment and incarnation. True if that
  // disowns another of this gateway's.
  bool hear_witness(const std::set<std::pair<SegmentId, std::uint64_t>>& standing, Instant now);

  // False if the sender should wait. While it is true, readings of stalled segments may be refused, but not a
  // broker's.
  bool has_room(Instant now, Sender sender = Sender::hears_refusals);
  // False if the gateway does not serve, or if a sensor of the batch is about to get its lease. A full spool
  // still takes what was on its way.
  bool can_admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs = {});
  // True if all of the batch would be parked, or an edit has outdated some of it, and its sender can keep it
  // instead. Its rounds are kept open.
  bool leaves_with_sender(const Batch& batch);
  // Requires can_admit() or no offers. The batch is acknowledged once the spool's needed writes have ended.
  // The batch's runs only make it faster.
  Refusals admit(const Batch& batch, Instant now, std::span<const SensorRuns::Run> runs = {},
                 Sender sender = Sender::hears_refusals);
  bool has_lease(SensorId sensor) const {
    const SpooledLease* const lease = routes_[sensor].lease;
    return lease != nullptr && lease->terms().takes_readings() &&
           !ownership.is_disowned(lease->terms().segment);
  }
  // Those that have moved into its segments, and whose former leases stood when it last asked.
  std::vector<SensorId> blocked_sensors() const {
    std::vector<SensorId> sensors;
    for (const auto& [segment, moves] : blocked_moves_) {
      moves.sensors.for_each([&](SensorId sensor) {
        if (sensor < routes_.size() && !has_lease(sensor)) sensors.push_back(sensor);
      });
    }
    return sensors;
  }

  // For the uplinks. They are in admission_leases.cpp.

  const Campus& campus() const { return *campus_; }
  const HoldWays& ways() const { return ways_; }
  // The sensor's held value, without a slot. Nothing if it has ended, or if a newer one may be waiting.
  std::optional<Batch::Offer> present_value(SensorId sensor) const;
  // By segment, the sensors that it should now hold a lease on. None, if it is to give the segment up.
  const std::map<SegmentId, std::vector<SensorId>>& duties() const { return duties_; }
  const std::vector<SensorId>& duty(SegmentId segment) const { return duties_.at(segment); }
  // Whether the segment has sensors for this gateway, now or later.
  bool is_wanted(SegmentId segment) const { return ownership.titles().at(segment).is_wanted; }
  bool any_retired(std::span<const SensorId> sensors) const;
  bool is_full(const SpooledLease& lease) const { return has_its_share(lease.load(), lease.size_bytes()); }
  // Whether the lease should now make way for another.
  bool should_leave(SpooledLease& lease, Instant now);
  bool has_withdrawn() const { return has_withdrawn_; }
  // Its rows before this leave at once, though they have not ended.
  Round rows_to_hasten(const SpooledLease& lease, Instant now) const;
  // Whether its goodbye would close no round that is still to come.
  bool has_reached_last_row(const SpooledLease& lease, Instant now) const;
  // For the goodbye of a lease without an heir. `spare_bytes` limits its proofs of retries.
  Estate estate_for(SegmentId segment, std::size_t spare_bytes, std::vector<std::string>& left_behind);
  // The collector waits for no sensor that has no lease, so the other leases keep its rounds open.
  RoundLimits with_room_for_parked(RoundLimits limits, const RoundClock& clock, Instant now) const;

  SpooledLease& open(SegmentId segment, std::uint64_t token, Instant now);
  void bind(SpooledLease& lease, const LeaseGrant& grant, Instant now);
  // Another gateway has the lease's sensors.
  void stand_by(SpooledLease& lease, const ClaimAnswer& answer, Instant now);
  void hear_of_moves(SegmentId segment, const ClaimAnswer& answer, Instant now);
  // Ends the holds of the lease's removed sensors, in the rounds of their removal. The lease must bind.
  void hear_of_removals(SpooledLease& lease, std::span<const SensorsFrom> removals);
  // Null unless the segment's lease does without a sensor until the collector says that it is free.
  const BlockedMoves* awaited_moves(SegmentId segment) const;
  // Puts the heir in the place of a lease that has said goodbye, with the same filled cells. That of an heir
  // asks only for the sensors that were left to it.
  void succeed(SpooledLease& lease, Instant now);

  // These are in admission_restores.cpp.

  Claim claim_for(const SpooledLease& lease) const;
  // All binding leases of this one's sensors up to that one are over, or are this very one.
  void add_to_pedigree(SpooledLease& lease, HistoryId history, std::uint64_t incarnation);
  void hear_of_history(HistoryId history) { newest_history_ = std::max(newest_history_, history); }
  // A restore may have brought back leases in segments that the gateway has left, so it asks there once more.
  void open_to_tell(const std::function<std::uint64_t()>& new_token, Instant now);
  // No lease is left, or only such a question that gets no answer.
  bool has_left_all(Instant now) const;
  std::size_t told_count() const { return told_.size(); }
  // The collector was restored to an earlier point of the lease, as in SpooledLease::undone_cells().
  void rewind(SpooledLease& lease, const LeaseProgress& collector, const RoundSet& later_rows = {});
  // The collector does not know the lease. A new one delivers what it can of its readings.
  void start_over(SpooledLease& lease, std::uint64_t token, Instant now);

  // Reports the readings, and has them kept in a file unless they are saved.
  void on_answered(const SpooledLease& lease, std::span<const HeldReading> readings,
                   Verdict verdict) override;
  void on_answered(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict) override;
  // Whatever the lease still holds gets this verdict. There is none after a goodbye.
  void close(SpooledLease& lease, std::optional<Verdict> reason, Instant now);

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
    std::string_view doubt;  // Why it gets no success, if it is kept and gets its verdict later.
  };

  void assign_duties(Instant now);
  void leave_to_senders(SegmentId segment, std::vector<SensorId>& duty);
  // The sensors that the gateway holds in this one's segment.
  std::span<const SensorId> leased_beside(SensorId sensor) const;
  bool was_absent_between(SensorId former, SensorId sensor) const {
    return removed_in(former, *campus_, *namesakes_) != removed_in(sensor, *campus_, *namesakes_);
  }
  bool is_still_leased(SensorId former) const;
  bool may_be_blocked(SensorId moved, SensorId former) const;
  bool must_let_go_before(SensorId moved) const;
  bool has_its_share(std::size_t readings, std::size_t bytes) const;
  bool has_no_room_for(SensorId sensor) const;
  bool is_calm() const;
  bool assess(Instant now);
  bool is_awaited(SensorId sensor, Instant now) const;
  std::optional<Verdict> refusal_of_route(SensorId sensor) const;
  std::size_t store_run(const SensorTable& table, const SensorRuns::Run& run, Micros horizon);
  // The id under which the sensor's readings go for now.
  SensorId present_id(SensorId sensor) const {
    return has_lease(sensor) ? sensor : stand_in_for(sensor).value_or(sensor);
  }
  std::optional<Verdict> accept(SensorId sensor, const Batch& batch, const Batch::Offer& offer, Instant now);
  std::optional<Verdict> store(Route route, const Batch& batch, const Batch::Offer& offer, Round round,
                               Instant now);
  std::optional<Verdict> defer(Route route, const Batch& batch, const Batch::Offer& offer, Round round);
  Refusals refuse(const Batch& batch, std::span<const Rejection> rejections, const std::vector<bool>& proofs);
  void end_hold(const Batch& batch, const Batch::HoldEnd& end, Instant now);
  void end_hold_by_refused(const Batch& batch, const Batch::Offer& offer, Instant now);
  bool is_outdated(Route route, const Batch::Offer& offer, Round round, Instant now);
  void drop_removed_holds(SpooledLease& lease, Instant now);
  void end_holds_that_leave_their_brokers(SpooledLease& lease);
  void note_way(const Batch& batch, const Batch::Offer& offer, SensorId sensor);
  bool has_come_another_way(const Batch& batch, Slot sensor) const;
  Micros horizon(Instant now) const { return sealer.latest_present(now) + settings.max_ahead; }
  Verdict refusal_of_segment(SensorId sensor) const;

  LeaseTerms terms_for(SegmentId segment, std::uint64_t token, std::vector<SensorId> sensors) const;
  void set_routes(const SpooledLease& lease, SpooledLease* target);
  Micros last_service(const SpooledLease& lease) const;
  void follow_lease(SegmentId segment, Instant now, bool keeps_estate = false);
  // The whole lease goes on from its last row, so that may be no further ahead than a reading can be.
  Round furthest_row(Instant now) const {
    return clock_->round_at(sealer.present(now) + 2 * settings.max_ahead);
  }
  void reopen_moved(LeaseTerms& terms, LeaseProgress& progress, const SensorPast& past,
                    const LeaseGrant& grant, Instant now);
  std::vector<Deferred> take_known_cells(SpooledLease& lease, const Lineage& before, const LeaseGrant& grant,
                                         Instant now);
  void inherit_past(SpooledLease& lease, const SensorPast& past, std::span<const FormerHold> former_holds);
  bool may_leave_before(const SpooledLease& lease, Round end, Instant now) const;
  void inherit_estate(const LeaseGrant& grant);
  std::optional<Verdict> replay(SpooledLease& lease, const SensorTable& table, const Deferred& item,
                                Instant now);
  // `heirs_open_from` is as in the Lineage that the lease had before it bound.
  void take_deferred(SpooledLease& lease, std::span<const Round> heirs_open_from, Instant now);
  void give_up(const Deferred& item, Verdict verdict);
  void forget_retries();
  void forget_retries_before(HistoryId history, const Pedigree& pedigree);

  // These are in admission_parking.cpp.
  std::optional<SensorId> stand_in_for(SensorId sensor) const;
  bool has_standing_repeat(Route route, Round round, Instant now);
  bool lacks_own_round(Route route, Round round, Instant now) const;
  bool is_overtaken(Route route, const Batch& batch, const Batch::Offer& offer, Round round);
  // The id that has taken the place of this one, if a batch has named it before an edit and comes too late.
  std::optional<SensorId> successor_of(SensorId sensor) const;
  ParsedValue converted(std::uint64_t steps, SensorId former, SensorId sensor) const;
  bool counts_alike(SensorId one, SensorId other) const;
  // The digest that the reading has if it was accepted before, perhaps under another scale.
  std::uint64_t digest_as_retry(SensorId sensor, Micros unix_time, std::uint64_t steps);
  bool will_be_leased(SensorId sensor) const;
  // Judges the parked readings whose sensors now have a lease, or will get none.
  void review_parked(Instant now);
  void replay_parked(SpooledLease& lease, const SensorTable& table, SensorId sensor, Instant now);
  void replay_parked_states(SpooledLease& lease, Instant now);
  void pass_on_parked(SensorId sensor);
  void merge_parked(std::vector<Deferred> items, bool has_overlapped);
  std::vector<Deferred> take_all_parked();
  void give_up_parked();

  std::shared_ptr<const Campus> campus_;
  std::optional<Namesakes> namesakes_;
  std::vector<SensorId> wanted_;
  std::vector<FormerId> former_ids_;  // Of those.
  IdTable<SensorId> first_ids_;       // By sensor: the id that it had before any edit.
  // By sensor: its first id with the present scale. Proofs name that, since equal steps of two scales differ.
  IdTable<SensorId> proof_ids_;
  // Likewise for each other scale that it has had.
  std::map<SensorId, std::vector<SensorId>> former_scales_;
  std::map<SegmentId, std::vector<SensorId>> duties_;
  // Moved sensors that are not asked for yet, each with an id in the segment whose lease must change first.
  std::map<SensorId, SensorId> moving_;
  std::map<SegmentId, BlockedMoves> blocked_moves_;
  std::set<SegmentId> awaiting_moves_;
  std::set<SensorId> left_to_senders_;       // Wanted, but bound by a source that is no gateway.
  IdTable<Route> routes_;                    // By sensor.
  std::vector<bool> accepts_;                // By segment, as of the last assess().
  std::optional<std::uint64_t> calm_terms_;  // The spool's version, if every lease took readings then.
  std::optional<RoundClock> clock_;
  HistoryId newest_history_ = 0;
  std::optional<HistoryId> retries_forgotten_in_;  // No proof or receipt is from an earlier history.
  std::set<std::pair<SegmentId, HistoryId>> told_;
  Phase followed_phase_ = Phase::standby;
  std::optional<std::uint64_t> served_term_;
  EstateKeeper estate_{spool, settings.sessions};
  std::set<SegmentId> estate_carriers_;
  std::size_t proof_copies_ = 0;
  bool lacks_leases_ = false;
  bool has_withdrawn_ = false;  // It is stopping, so sensors that it no longer wants have not moved.
  bool has_parked_for_successor_ = false;  // In the batch that is being admitted.
  Round oldest_left_with_sender_ = no_round;
  std::optional<SensorId> overfilled_by_broker_;
  std::set<std::pair<Slot, Micros>>
      batch_times_;  // Of the batch that is being admitted, once they are needed.
  RecentReadings recent_;
  HoldWays ways_;
};

}  // namespace grove::gateway
