#pragma once

#include <vector>

#include "gateway/admission/converted_lease.h"
#include "gateway/admission/thrift.h"
#include "gateway/spool/spool.h"
#include "protocol/source/source.h"
#include "protocol/wire/standing_queue.h"

namespace grove::gateway {

// Hears the verdicts of a lease's readings, just before the spool forgets them.
class FeedListener {
 public:
  virtual ~FeedListener() = default;

  virtual void on_answered(const SpooledLease& lease, const RowStore::Slice& readings, Verdict verdict) = 0;
  virtual void on_answered(const SpooledLease& lease, std::span<const Addition> additions,
                           Verdict verdict) = 0;
};

// What the clocks and the held values allow. Each is about the rounds before it.
struct RoundLimits {
  Round ended = 0;
  Round quiet = 0;            // These may be passed even if they are empty.
  Round sealable = 0;         // These are overdue.
  Round complete = no_round;  // These may be sealed as soon as they are full.
  Round ceded = no_round;     // No later ones may, since another gateway is to fill them.
  Round repeated = 0;         // Their repeats may be shown.
};

// The way of one lease's readings to the collector: it passes and seals rounds, gives its Source what the
// spool has made durable, and takes the verdicts back. A new one goes on from the spool. It does no I/O.
//
// A late reading counts once because the spool puts it into one row, durably and before that row is passed,
// and the log takes each row of a lease once. It is in its round's final result because a seal passes it
// only after that row's verdict, or on the condition that the log has that row.
class RoundFeed {
 public:
  // Keeps the spool, the listener and the transport.
  RoundFeed(const SpooledLease& lease, Spool& spool, const Pass& pass, Micros lateness,
            FeedListener& listener, Transport& transport, std::vector<OldLease> old_leases = {},
            std::optional<SegmentId> way = {});
  RoundFeed(const RoundFeed&) = delete;
  RoundFeed& operator=(const RoundFeed&) = delete;
  ~RoundFeed() = default;

  // As in a LeaseStanding. Call it first.
  void confine_to(const Seats& seats, const SpooledLease& lease);

  Source& source() { return source_; }
  const Source& source() const { return source_; }

  bool has_verdicts() const { return !row_verdicts_.empty() || !supplement_verdicts_.empty(); }
  void take_verdicts(SpooledLease& lease);
  // Requires an attached source. Returns the value of limits.ended at which it next has something to do, or
  // no_round. Call it at least once a second anyway.
  Round pass_and_seal(SpooledLease& lease, const RoundLimits& limits, Micros now);
  // As of that call, the rounds before this can get no more readings, whether or not they are sealed.
  Round full_below() const { return full_below_; }
  void feed_source(SpooledLease& lease);
  // These two need an attached source. The first shows that the spool is an old one.
  bool is_behind_log(const SpooledLease& lease) const;
  bool has_delivered_all(const SpooledLease& lease) const;

 private:
  struct SupplementRun {
    std::uint64_t end = 0;
    Verdict verdict = Verdict::saved;
  };

  Round limit_by_credit(const SpooledLease& lease, Round settled, Round due) const;
  Round first_unfilled_round(SpooledLease& lease);
  void step_seal(const SpooledLease& lease, const LeaseProgress& progress, Round ended, bool rides,
                 Micros now);
  Round promise(const SpooledLease& lease, const LeaseProgress& progress) const;
  void note_starts(const SpooledLease& lease);
  bool is_barred(std::uint32_t position, Round round) const {
    return (!starts_.empty() && round < starts_[position]) || is_past_seat(position, round);
  }
  bool is_past_seat(std::uint32_t position, Round round) const {
    return !seats_.empty() && round >= seats_[position].rounds.end && !seats_[position].ahead.contains(round);
  }
  void report(const SpooledLease& lease, const Addition& addition, Verdict verdict, bool is_news);
  void report(const SpooledLease& lease, std::uint64_t first_number, std::span<const Addition> additions,
              Verdict verdict, bool is_news);
  Addition to_send(const SpooledLease& lease, std::uint64_t number, const Addition& stored) const;
  void submit_rows(const SpooledLease& lease, RoundRange rows);

  Spool& spool_;
  FeedListener& listener_;
  std::vector<VerdictRun> row_verdicts_;
  std::vector<SupplementRun> supplement_verdicts_;
  Source source_;
  Round fed_below_;
  std::uint64_t fed_supplements_;
  ConvertedLease converted_;
  std::vector<Round> filled_below_;  // By position. Each sensor has filled its unsealed rounds before this.
  std::uint32_t least_filled_ = 0;   // The position of the lowest of those.
  Round full_below_ = 0;
  // By position, if a restored log takes some sensor only from later on than its seat begins.
  std::vector<Round> starts_;
  std::optional<Round> barred_below_;  // The latest of those, once the source has been attached.
  std::vector<Seat> seats_;  // By position, if a restored log may end them earlier than it has filled them.
  Thrift thrift_;
  ReadyTimes supplement_times_;
  // The seal's latest step. No wave in the rows from its `rows_end` on reaches back past it.
  Ride step_;
  std::optional<Micros> stepped_at_;
};

}  // namespace grove::gateway
