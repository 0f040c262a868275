#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "clients/gateway/leases/hold_delay.h"
#include "clients/gateway/leases/sealer.h"
#include "clients/gateway/leases/verdict_report.h"
#include "clients/gateway/payloads/batch.h"
#include "clients/gateway/spool/spooled_holds.h"

namespace grove::gateway {

// Turns the reports of sensors with `hold_s` into readings in the spool. It does no I/O.
//
// A value is repeated as each round ends, or as late as the sensor's reports usually come. If a report then
// comes for such a round, the repeat is withdrawn. So a round that holds a repeat is sealed only by the
// clock. Extremes cannot be taken back, so a repeat joins them only once its round is overdue.
class HoldKeeper {
 public:
  // What became of a report.
  struct Taken {
    bool is_plain = false;  // It is to be treated as a reading of a sensor without a hold.
    std::optional<Verdict> refusal;
  };

  // What held values ask of a lease's rounds.
  struct Limits {
    Round unfilled_from = no_round;   // No round from here on may be sealed.
    Round awaited_from = no_round;    // These will soon get readings, so they should not be passed empty.
    Round amendable_from = no_round;  // These may not be sealed for being full.
    Round pass_below = 0;             // These should be passed now, since their repeats go as supplements.
  };

  // Keeps the references.
  HoldKeeper(Spool& spool, const Sealer& sealer, VerdictReport& report,
             const std::shared_ptr<const Campus>& campus, std::size_t max_spooled_readings)
      : spool_(spool),
        sealer_(sealer),
        report_(report),
        campus_(campus),
        max_spooled_readings_(max_spooled_readings) {}

  // Whether a reading is for take() though an edit has taken the hold away, since repeats may be in its way.
  static bool still_holds(const SpooledLease& lease, SensorId sensor, Round round);
  // Whether the sensor has a reading from a time without `hold_s` in one of `rounds` that does not precede
  // this one. The lease must bind, and have the sensor.
  static bool has_plain_reading(SpooledLease& lease, SensorId sensor, Round round, RoundRange rounds);
  // How a value that there is no room for ends the hold of the one before it, if it does.
  static std::optional<Batch::HoldEnd::Kind> end_by_refused(const SpooledLease& lease, SensorId sensor,
                                                            const RoundClock& clock, Micros unix_time);
  // The lease must bind, and have the sensor.
  Taken take(SpooledLease& lease, SensorId sensor, Micros hold, const Batch::Offer& offer, Instant now);
  // The sensor is dead or bad. The lease need not bind. `horizon` is the latest time that a reading may have.
  void end(SpooledLease& lease, SensorId sensor, const Batch::HoldEnd& end, const RoundClock& clock,
           Micros horizon, Instant now);
  // The sensor has no `hold_s`, but may have had one before an edit.
  void drop(SpooledLease& lease, SensorId sensor, const RoundClock& clock, Instant now);
  // For a lease that binds, with the values of one that a restore has cut off. The collector may have lost
  // repeats, which therefore can no longer be withdrawn. `has_served_since` says that what the lease has
  // inherited is from after the restore, and may be newer.
  void inherit_lost(SpooledLease& lease, HoldBequest lost, bool has_served_since);
  // Forgets lost repeats after Spool::rewind(), for a log with no readings from `readings_end` on. Returns
  // the reports that may find no cell.
  std::vector<HeldReading> rewind(SpooledLease& lease, Round readings_end,
                                  const std::optional<UndoneCells>& undone = {});

  // Adds the readings that are due, as far as the spool has room. Rounds before `ended` may be sent.
  Limits fill(SpooledLease& lease, Round ended, bool spool_is_full, Instant now);
  // This many of the lease's readings have left the spool, whoever put them there.
  void note_answered(const SpooledLease& lease, std::size_t count);
  // Whether a lease that is leaving has done what it must for its held values.
  static bool lets_go(const SpooledLease& lease);
  // Those are in the sums, and not yet in the extremes.
  bool has_provisional_repeats(const SpooledLease& lease) const;
  // Before a goodbye, confirms some of the provisional repeats before `end` that no heir takes over under the
  // same id. True if none was left.
  bool confirm_before(SpooledLease& lease, Round end);
  // The collector cannot confirm a provisional repeat that 0.5.0 has logged, so those before `end` are sent
  // again, some at each call. The lease must bind.
  void restate_before(SpooledLease& lease, Round end);
  // The reports that have had no verdict, and are not among the lease's readings.
  static std::vector<HeldReading> unanswered(const SpooledLease& lease);

  static HoldBequest bequest(const SpooledLease& lease) { return lease.holds().bequest(); }
  // For a lease that binds.
  void inherit(SpooledLease& lease, const HoldBequest& bequest);

 private:
  using Fill = SpooledHolds::Fill;
  // A restart only makes it begin again.
  struct Restated {
    std::uint64_t token = 0;
    std::uint64_t rewinds = 0;
    Round below = 0;
  };

  bool has_extremes(SensorId sensor) const { return campus_->metric_of(sensor).has_extremes; }
  void end(SpooledLease& lease, SensorId sensor, HoldTimeline::End end);
  Fill wish_of(const SpooledLease& lease, SensorId sensor, const HoldTimeline& timeline, Round ended,
               bool spool_is_full, Instant now) const;
  void fill_within_room(SpooledLease& lease, std::vector<Fill>& fills, Round first);
  std::size_t most_unanswered() const;
  std::size_t free_room_of(const SpooledLease& lease) const;
  std::size_t room_of(const SpooledLease& lease) const;
  void close_old_repeats(SpooledLease& lease, Instant now);
  void report_replaced(Round round, SensorId sensor);

  Spool& spool_;
  const Sealer& sealer_;
  VerdictReport& report_;
  const std::shared_ptr<const Campus>& campus_;
  std::size_t max_spooled_readings_;
  std::unordered_map<SensorId, HoldDelay> delays_;  // Of sensors whose reports have met repeats.
  // The answers that each segment has had, less two for each reading that its held values have added.
  std::unordered_map<SegmentId, std::int64_t> credits_;
  std::unordered_map<SegmentId, Restated> restated_;
};

}  // namespace grove::gateway
