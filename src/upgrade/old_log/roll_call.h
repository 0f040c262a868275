#pragma once

#include "upgrade/old_log/claim.h"

namespace grove::old {

// The first moments of a history. The log may lack leases whose gateways are acknowledging readings, and have
// leases that had ended, and it cannot tell which. So the gateways that are sure to be in charge speak first,
// and no round becomes final or complete before they can have done so.
class RollCall {
 public:
  static constexpr Micros duration = 30 * second;
  // Then it is the turn of gateways that have been away, and have readings for a lease that the log lacks.
  static constexpr Micros head_start = 20 * second;
  // Rounds wait this long after the last request of a gateway that still lacks such a lease.
  static constexpr Micros patience = 10 * second;

  RollCall() = default;
  // The first history of a log needs none.
  explicit RollCall(HistoryId history) : history_(history) {}
  void begin(HistoryId history, Micros unix_time);
  // A deployment without gateways has nothing to wait for.
  void hold_rounds(Round present) { held_present_ = std::min(held_present_, present); }
  // Only with entries of format 5 or later. Of two gateways that have been away, the later holder goes first.
  void note_holder(const Claim& claim);
  void hear(const Claim& claim, std::size_t known_ids, Round present, Micros unix_time);
  void await_edit(Round present) {
    hold_rounds(present);
    awaits_edit_ = true;
  }
  // The operator has applied a campus. Before format 5 a retirement did as well.
  void stop_awaiting_edit(Micros unix_time);
  // Whether advance() would end the roll call, or the wait of the rounds.
  bool is_due(Micros unix_time) const;
  void advance(Micros unix_time);

  HistoryId history() const { return history_; }
  // The one that the backup was taken in.
  HistoryId former_history() const { return former_history_; }
  bool is_open() const { return is_open_; }
  Micros began_unix() const { return began_unix_; }
  // A standby that has not asked since then is one from the backup, whichever leader's clock said so.
  Micros midpoint_unix() const { return began_unix_ + duration / 2; }
  // A gateway has sensors, or may have relays, that were added after the backup, and needs `grove apply`.
  bool awaits_edit() const { return awaits_edit_; }
  bool admits(const Claim& claim, Micros unix_time) const;
  bool holds_rounds() const { return held_present_ != no_round; }
  // Where new sensors start meanwhile, or no_round.
  Round held_present() const { return held_present_; }

 private:
  bool has_heard_successor_of(const Pedigree& pedigree) const;

  HistoryId history_ = 0;
  HistoryId former_history_ = 0;
  bool is_open_ = false;
  bool awaits_edit_ = false;
  Micros began_unix_ = 0;
  Micros asked_unix_ = 0;
  Round held_present_ = no_round;
  // The leases that gateways have asked to go on from. One whose sensors are in a later one was retired.
  std::vector<FormerLease> heard_leases_;

 public:
  void load_since_format_5(ByteReader& in) { decode(in, heard_leases_); }
  GROVE_FIELDS(history_, former_history_, is_open_, awaits_edit_, began_unix_, asked_unix_, held_present_)
};

}  // namespace grove::old
