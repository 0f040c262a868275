#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/ledger/log_entry.h"
#include "protocol/ledger/roll_call.h"

namespace grove::sim {

// Who is expected, who holds each sensor and how far each has spoken. It follows the log by the rules in
// docs/guarantees.md and reads nothing from the ledger but how far back a sensor is brought and whether the
// campus goes by the clock, which the Auditor judges.
class Roll {
 public:
  struct Seat {
    Round spoken_until = 0;
    bool expected = true;
    bool is_retired = false;
    std::uint64_t holder = 0;
    std::set<Round> spoken_ahead;
    std::set<Round> left_ahead;  // By its last lease, when that ended.
    Round leapt_to = 0;          // The furthest that it has been brought back from.

    bool has_spoken(Round round) const { return round < spoken_until || spoken_ahead.contains(round); }
    void skip_to(Round round);
    // From another id of the same sensor.
    void go_on_from(const Seat& other);
  };
  struct Tenure {
    SensorSet sensors;
    LeaseState state = LeaseState::lapsed;
    std::map<SensorId, Seat> before;  // Its sensors, as it found them.
    bool binding = false;
    bool is_end_known = false;
    Seal seal;
    std::uint64_t incarnation = 0;
    std::vector<RoundRange> holes;  // What it lacked, before rounds that it had, when it ended.
  };

  void begin_entry(std::uint64_t term, Micros unix_time);
  void finish_entry();
  void follow(const Campus& campus, Round first_round, Round final_below);
  void follow(const Excuse& excuse);
  // If so, a goodbye leaves its sensors expected.
  void set_by_clock(bool is_so) { goes_by_clock_ = is_so; }
  // `starts` are those that a new lease was granted. A sensor that stood further on has been brought back.
  void follow(const AttachSource& request, const Campus& campus, Round final_below,
              const std::map<SensorId, Round>& starts);
  void follow(const Expire& expire);
  void follow(const Supplement& supplement);
  void skip_to(SensorId sensor, Round round) { seats_[sensor].skip_to(round); }
  void note_spoken(SensorId sensor, Round round);

  const std::vector<Seat>& seats() const { return seats_; }
  const RollCall& roll_call() const { return roll_call_; }
  // Null for a token that was never granted.
  const Tenure* tenure_of(std::uint64_t token) const;
  // The highest round that more than half of the sensors that have been reporting have reached.
  Round reached_by_most(Round final_below) const;
  bool goes_by_clock() const { return goes_by_clock_; }
  bool has_left(SensorId sensor) const;
  bool is_bound(SensorId sensor) const;
  bool has_been_bound() const {
    return std::ranges::any_of(tenures_, [](const auto& each) { return each.second.binding; });
  }
  // The first round that may still get a reading from anybody who is waited for, or no_round.
  Round closed_below() const;
  // A leader has a later campus than the restored log. That holds the rounds until an edit or a retirement.
  void await_edit();

 private:
  void hear_operator();
  void inherit(SensorId id, const Campus& campus, Round final_below);
  std::uint64_t last_incarnation_of(SensorId sensor) const;
  void close_holes(const AttachSource& request, bool may_fill);
  void end(std::uint64_t token, LeaseState reason);
  void release(std::uint64_t token, LeaseState reason);
  bool must_wait(const SensorSet& sensors, const Campus& campus) const;
  // Pairs of one of the sensors and an id that it had before an edit.
  static std::vector<std::pair<SensorId, SensorId>> renumbered(const SensorSet& sensors,
                                                               const Campus& campus);

  RollCall roll_call_;
  bool goes_by_clock_ = false;
  bool operator_has_spoken_ = false;  // Since the restore.
  Micros unix_time_ = 0;
  std::vector<Seat> seats_;
  std::map<std::uint64_t, Tenure> tenures_;
  std::uint64_t incarnations_ = 0;
};

}  // namespace grove::sim
