#pragma once

#include <functional>
#include <map>

#include "gateway/admission/converted_lease.h"
#include "gateway/admission/hold_keeper.h"
#include "protocol/seats/reports.h"

namespace grove::gateway {

// The journal's side of seats: docs/dev/gateway.md. It adopts offers, ends seats, and compares each lease
// with the log before it is delivered. It does no I/O.
class SeatKeeper {
 public:
  // What this primary has heard about one segment. None of it is stored.
  struct Heard {
    std::uint64_t serial = 0;  // Of the last report that was taken in the present history.
    std::map<std::uint64_t, LeaseStanding> leases;
    SensorSet held;  // These two are as in a SeatAnswer.
    bool is_contested = false;
    Micros asked_at = 0;    // When the question went that those answer.
    Micros doubted_at = 0;  // A writer awaits the answer to a question from after this.
    // Since when some sensor has lacked a seat under its present id, or `never`.
    Micros lacks_seats_since = never;
    Micros in_touch_at = 0;
  };

  // Keeps the references.
  SeatKeeper(Spool& spool, HoldKeeper& holds, const Sealer& sealer, VerdictReport& report)
      : spool_(spool), holds_(holds), sealer_(sealer), report_(report) {}

  // In increasing order, of the spool's campus.
  void want(std::span<const SensorId> sensors, Instant now);
  bool is_wanted(SensorNumber sensor) const { return wanted_[sensor] != 0; }
  // Whether its sensor is wanted, and has not been out of service since it had this id.
  bool goes_on(SensorId id) const {
    const SensorId wanted = wanted_[spool_.number_of(id)];
    return wanted != 0 && id + 1 >= wanted;
  }
  // Whether its readings go to a seat of this very id.
  bool has_seat(SensorId sensor) const;
  bool has_open_seat(SensorNumber sensor) const;
  bool has_any_seat() const;
  // Whether the seats of the sensors that it no longer wants stay open to late readings until they are
  // sealed.
  void set_awaits_departed(bool awaits) { awaits_departed_ = awaits; }
  // For each sensor that has a seat and is not among these, the id of its last one.
  std::vector<SensorId> departed_from(std::span<const SensorId> sensors) const;
  // All its seats have ended, and some still take late readings.
  bool has_only_ended_seats() const;
  bool wants_any() const;
  // Some departed sensor is in service, and no other gateway has asked for any. So this one may be restarted
  // with it.
  bool may_regain_sensors() const;
  // Some sensor is about to get one, or may be.
  bool expects_seats() const { return !lacking_.empty(); }
  // By the last answers, another gateway or a binding sender keeps some sensor that it wants.
  bool stands_by_for_any() const { return !with_held_.empty(); }
  Heard& heard(SegmentId segment) { return heard_[segment]; }
  const std::map<SegmentId, Heard>& all_heard() const { return heard_; }

  // False for an answer from an earlier history, or from another log.
  bool hear(const CollectorNews& news);
  // Whether the log has to hear of it.
  bool is_undelivered(const SpooledLease& lease) const;
  // The log has all that it should, and knows it.
  // A segment that has long been silent is not waited for, if all that it lacks is that word.
  bool has_delivered_all(Micros now) const;
  // A retirement has ended one of its leases. It may then lack readings that it can still prove to have
  // taken, so it must acknowledge nothing more, even if a restore undoes the retirement.
  bool was_retired() const;
  // It has heard the present log, which needs no lease again that was over.
  bool has_compared_all() const;
  // It wants nothing there, and has had no lease there since the last restore.
  bool is_former(SegmentId segment) const;
  // It has long had no answer there since the restore, but one in another segment.
  bool is_shut_out(SegmentId segment) const;
  void note_time(Micros now) { now_ = now; }
  // The log's.
  const std::optional<HistoryId>& history() const { return history_; }

  // Without its journal and roster. Nothing while the account has changes that are not committed.
  std::optional<SeatReport> report(SegmentId segment) const;
  // Throws OldSpool. `new_token` must be random, and not 0.
  void hear(SegmentId segment, const SeatAnswer& answer, std::uint64_t new_token, Instant now);
  // Throws OldSpool if the log has more of the lease than the spool knows of.
  void check(const LeaseStanding& standing) const;

  // Whether a restored log of an earlier release may have a repeat there, which no late value can replace.
  bool may_have_unknown_repeat(Spool::SeatRef seat, Round round);

  // The first round that the lease has left to the next gateway of one of its sensors, or no_round. Later
  // rounds may look full, but a seal of them would hold for that gateway too.
  Round first_ceded_round(const SpooledLease& lease) const;
  // Closes the lease once it can get no more readings. The rounds before `full_below` need none.
  void tend(SpooledLease& lease, Instant now, Round full_below = 0);
  void mark_delivered(SpooledLease& lease);
  // A bootstrap has numbered the rounds anew, so the collector will take none of these leases.
  bool has_other_rounds() const {
    return news_ && spool_.collector() && spool_.collector()->clock.origin_unix != news_->clock.origin_unix;
  }
  // For a retired journal, in the segments where the log takes nothing more. It does not wait for the answer
  // of one that is silent, or that an edit has removed.
  void give_up_out_of_reach(const std::set<SegmentId>& segments, Instant now);

 private:
  bool is_removed(SegmentId segment) const { return spool_.campus()->segments[segment].relays.empty(); }
  void compare(SpooledLease& lease, const LeaseStanding& standing, Instant now);
  // Goes back to what the log has.
  void rewind(SpooledLease& lease, const LeaseStanding& standing);
  void close_retired(SpooledLease& lease, Instant now);
  void give_up(SpooledLease& lease, const LeaseStanding& standing, Instant now);
  void end_unwanted(SegmentId segment, const SeatAnswer& answer, Instant now);
  void keep_handovers(std::uint64_t token, const Handovers& handovers);
  void adopt(SegmentId segment, const SeatOffer& offer, std::uint64_t token, Instant now);
  Seat ended_for_next(Spool::SeatRef ref, Round earliest, Instant now) const;
  // Rounds from here on are taken only if a clock was wrong.
  Round credible_end(Instant now) const;
  Round settled_round(Instant now) const;
  Seat ended_early(Spool::SeatRef ref, Round removed_at, Instant now);
  // `ends` has the seats that end, by position.
  void end_seats(SpooledLease& lease, const std::map<std::uint32_t, Seat>& ends, Round rows_end);
  void close(SpooledLease& lease, Instant now);
  Round next_row(const SpooledLease& lease, Instant now) const;
  void review_lack(SegmentId segment, Instant now);

  Spool& spool_;
  HoldKeeper& holds_;
  const Sealer& sealer_;
  VerdictReport& report_;
  // By number: one more than the id with which the sensor last came into service, or 0.
  IdTable<SensorId> wanted_;
  std::map<SegmentId, Heard> heard_;
  std::set<SegmentId> lacking_;
  std::set<SegmentId> with_held_;
  bool awaits_departed_ = false;
  bool has_moved_sensor_ = false;  // As of the last want(), one with a seat is in service and not wanted.
  std::set<std::uint64_t>
      rewound_;  // Retired leases, in this history. Their cargo may begin later than the log ends.
  std::map<std::uint64_t, ConvertedLease> converted_;  // In this history, once needed.
  std::optional<HistoryId> history_;
  std::optional<CollectorNews> news_;
  Micros now_ = 0;
};

// The journal's only copy has gone back in time, so its cells and rows cannot be trusted.
class OldSpool : public UserError {
 public:
  OldSpool()
      : UserError(
            "this spool is older than what the collector has had from it. Put back the newest copy. If that "
            "is "
            "lost, give it up with `grove retire`, and start with an empty folder") {}
};

}  // namespace grove::gateway
