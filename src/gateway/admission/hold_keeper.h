#pragma once

#include <set>
#include <unordered_map>
#include <unordered_set>

#include "gateway/admission/hold_delay.h"
#include "gateway/admission/sealer.h"
#include "gateway/admission/verdict_report.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// Turns the values of sensors with `hold_s` into readings and repeats. It does no I/O.
//
// The timeline says what each open round holds. This keeps the repeats that the collector has been told equal
// to that. They are only previews until a seal passes, so nothing that has been counted is ever taken back.
//
// Of the values that bear times, the first of a round takes that round. Only that choice can be made at once
// and still be the same however the values are delayed. The newest one is repeated. A value without a cell
// of its own counts only if one of its repeats is sealed, so its verdict waits for that.
class HoldKeeper {
 public:
  // What became of a value.
  struct Taken {
    bool is_plain = false;  // It is to be treated as a reading of a sensor without a hold.
    std::optional<Verdict> refusal;
  };

  // Keeps the references.
  HoldKeeper(Spool& spool, const Sealer& sealer, VerdictReport& report);

  // Null if the sensor has none.
  const HoldTimeline* timeline_of(SensorNumber sensor) const;
  // No value can change the rounds before this.
  Round open_from(SensorNumber sensor) const;
  // Whether its held values stand in this round or a later one, or have just stood in it.
  bool may_repeat_in(SensorNumber sensor, Round round) const;
  // The round after the last that has a reading or a value of the sensor, or that is sealed.
  Round taken_end(SensorNumber sensor) const;

  // The sensor must have a seat. `hold` may be 0, for one whose earlier values may still stand.
  // `serial` is its batch's, here and for an end.
  Taken take(SensorId sensor, Micros hold, const Batch::Offer& offer, Instant now, std::uint64_t serial);
  // For a value that this host's clock has dated. It is later if that clock is behind the one that dated the
  // present value, which arrived earlier.
  Micros time_by_arrival(SensorNumber sensor, const Batch& batch, Micros unix_time, Instant now);
  // As take(), for such a value. It becomes the present one, even if its time is the earlier.
  Taken take_as_newest(SensorId sensor, Micros hold, const Batch::Offer& offer, const Batch& batch,
                       Instant now);
  bool has_present_stamp(SensorNumber sensor, Micros unix_time) const;
  // For a value with that stamp: whether it is plainly from before what has ended the hold.
  bool precedes_end(SensorId sensor, const Batch::Offer& offer) const;
  // Its readings before this round came without a hold. The sensor must have a seat.
  Round held_from(SensorNumber sensor);
  // The sensor is dead or bad. `horizon` is the latest time that a reading may have.
  void end(SensorNumber sensor, const Batch::HoldEnd& end, Micros horizon, Instant now, std::uint64_t serial);
  // Takes back the revocable end that arrived then, if it ended this value and nothing else has come since.
  void revoke_end(SensorId sensor, Micros arrival, const ParsedValue& value);
  // How a value that is refused ends the hold of the one before it, if it does.
  std::optional<Batch::HoldEnd::Kind> end_by_refused(SensorNumber sensor, Micros unix_time) const;
  // Nothing more will be heard of the sensor's value, or it has no `hold_s` any more.
  void stop(SensorNumber sensor, Instant now);
  void stop_at(SensorNumber sensor, Round round);

  // A polled value rests on a watch of its device. If that lapses or is edited, the value stands only until
  // its next poll was due.
  using PollPeriods = std::unordered_map<SensorNumber, Micros>;
  PollPeriods poll_periods() const;
  void follow_edit(const PollPeriods& former, std::span<const SensorId> sensors);
  // Call it after take(), since an answer can outlast the watch that asked for it.
  void note_polled(SensorId sensor, Micros unix_time);

  // Does all that is due. Call it with the same time before anything is sealed. Returns when it is next due.
  Micros tend(Instant now);
  bool is_due() const { return !due_.empty() && due_.begin()->first == 0; }
  // No seal may pass this, however the clocks jump.
  Round told_below() const { return untold_.empty() ? no_round : untold_.begin()->first; }
  // For a sensor whose seats have changed. If it is leaving, even its early values are counted.
  void follow_seats(SensorNumber sensor, bool is_leaving, Instant now);
  // The lease's repeats before this round can change no more. Call it in the step that seals or closes it.
  void settle(SpooledLease& lease, Round below);
  // The lease is given up, and the log lacks just its cargo. Call it before that cargo is listed.
  void give_up(SpooledLease& lease);

 private:
  // None of this is stored, since a new primary looks at every sensor.
  struct Chore {
    Round due = no_round;
    Round untold_from = no_round;     // As of the last review.
    RoundRange changed{0, no_round};  // The repeats of other rounds are as they were told.
    Round reports_before = 0;         // The end of the last report that was counted.
    bool is_dense = false;            // That one followed another at once.
    Round taken_back_below = 0;  // The collector may still show repeats before this that have been ended.
    std::uint64_t present_serial = 0;  // Of the batch that brought the present value.
    HoldDelay delay;
  };

  struct RevocableEnd {
    Micros arrival = 0;
    RoundRange repeats;  // Those that it has taken away.
  };

  const RoundClock& clock() const { return spool_.collector()->clock; }
  const HoldTimeline& prepare(SensorNumber sensor);
  Taken place(SensorId sensor, Micros hold, const Batch::Offer& offer, Instant now, std::uint64_t serial,
              HoldTimeline::Earlier earlier);
  // Where the sensor's seats break off and later go on, or no_round. Another gateway may have had newer
  // values.
  Round first_gap_after(Spool::SeatRef seat) const;
  Micros present_time(SensorNumber sensor) const;
  bool is_misdated(SensorNumber sensor, const Batch& batch, Micros unix_time);
  void follow_interruptions(Instant now);
  std::optional<Micros> period_of(SensorNumber sensor) const;
  std::optional<Micros> watched_time(SensorNumber sensor) const;
  void end_at_next_poll(SensorNumber sensor, std::optional<Micros> period);
  Round arrival_of(const Batch::HoldEnd& end, Round reports_end, Micros horizon, Instant now) const;
  void note_change(SensorNumber sensor, Round from);
  void note_taken_back(Spool::SeatRef seat, RoundRange rounds);
  void schedule(SensorNumber sensor, Chore& chore, Round due);
  void review(SensorNumber sensor, Round ended, Instant now);
  // False if some before `end` are left.
  bool count_some_reports(SensorNumber sensor, Chore& chore, Round end);
  bool count_report(SensorNumber sensor, Round round, std::uint64_t held);
  void retell(SensorNumber sensor, RoundRange rounds, Round withheld_from);
  void tell(Spool::SeatRef seat, RoundRange rounds, std::uint64_t steps);
  void bound_repeats(SensorNumber sensor);
  std::uint64_t steps_in(Spool::SeatRef seat, SensorNumber sensor, std::uint64_t held) const;

  // These are in hold_verdicts.cpp.
  // For each value that awaits its verdict and that the seat repeats before this round: its own round, and
  // the receipt for the first such repeat.
  std::vector<std::pair<Round, Addition>> receipts_for(Spool::SeatRef seat, Round below) const;
  void settle(Spool::SeatRef seat, Round below);
  // False if that report has had its verdict, or may still count.
  bool refuse_if_displaced(SensorNumber sensor, Round report);
  void refuse_displaced(SensorNumber sensor);
  void report_replaced(Round round, SensorId sensor);

  Spool& spool_;
  const Sealer& sealer_;
  VerdictReport& report_;
  std::unordered_map<SensorNumber, Chore> chores_;
  std::set<std::pair<Round, SensorNumber>> due_;
  std::set<std::pair<Round, SensorNumber>> untold_;
  std::unordered_set<SensorNumber> awaiting_seal_;            // They have values whose verdicts wait for one.
  std::unordered_map<SensorNumber, RevocableEnd> revocable_;  // Not stored: after a restart the ends stand.
  std::uint64_t interruptions_ = 0;            // The sealer's, as far as they have been followed.
  std::unordered_set<SensorNumber> watched_;   // Their values have met no interruption yet.
  Micros interrupted_until_ = 0;               // In Unix time.
  std::unordered_set<SensorNumber> unpolled_;  // An edit has ended their polls.
};

}  // namespace grove::gateway
