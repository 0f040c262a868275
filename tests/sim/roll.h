#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/ledger/log_entry.h"
#include "protocol/ledger/roll_call.h"

namespace grove::sim {

// Who is expected, who holds each sensor and how far each has spoken. It follows the log by the rules in
// docs/guarantees.md and reads nothing from the ledger but how far back a sensor is brought, which the
// Auditor judges.
class Roll {
 public:
  struct Seat {
    Round spoken_until = 0;
    bool expected = true;
    bool is_retired = false;
    std::uint64_t holder = 0;
    std::set<Round> spoken_ahead;
    std::set<Round> left_ahead;      // By its last lease, when that ended.
    std::uint32_t fresh_starts = 0;  // How many of its leases began without a bequest.
    Round leapt_to = 0;              // The furthest that it has been brought back from.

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
    HistoryId history = 0;
    std::map<std::uint64_t, Micros> standbys;  // When each last asked.
    bool is_gateways = false;
    std::optional<Micros> bequeathed_at;
    std::uint64_t heir = 0;
    std::optional<SensorSet> heir_asks_for;
    std::uint64_t recalled_for = 0;
    std::vector<RoundRange> holes;  // What it lacked, before rounds that it had, when it ended.
  };

  void begin_entry(std::uint64_t term, Micros unix_time);
  void finish_entry();
  void follow(const Campus& campus, Round first_round);
  // `starts` are those that a new lease was granted. A sensor that stood further on has been brought back.
  void follow(const AttachSource& request, const Campus& campus, Round final_below, Micros unix_time,
              const std::map<SensorId, Round>& starts);
  void follow(const Expire& expire);
  // A new lease has been granted rounds before its first row.
  void keep_open(std::uint64_t token, Seal seal);
  void follow(const Supplement& supplement);
  void skip_to(SensorId sensor, Round round) { seats_[sensor].skip_to(round); }
  void note_spoken(SensorId sensor, Round round);

  const std::vector<Seat>& seats() const { return seats_; }
  const RollCall& roll_call() const { return roll_call_; }
  // Null for a token that was never granted.
  const Tenure* tenure_of(std::uint64_t token) const;
  // The highest round that more than half of the sensors that have been reporting have reached.
  Round reached_by_most(Round final_below) const;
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
  std::uint64_t last_incarnation_of(SensorId sensor) const;
  // Those that have later ids of these sensors.
  void take_from_ordinary_sources(const SensorSet& sensors, const Campus& campus);
  void close_holes(const AttachSource& request, bool may_fill);
  void end(std::uint64_t token, LeaseState reason);
  void release(std::uint64_t token, LeaseState reason);
  void release_if_unwanted(std::uint64_t token, Micros unix_time);
  bool is_out_of_reach(const Tenure& tenure) const;
  void withdraw(const AttachSource& request, Micros unix_time);
  // The seal that a new lease begins with, or nothing if it must wait.
  std::optional<Seal> make_way_for(const AttachSource& request, const Campus& campus, bool is_admitted);
  void bequeath(std::uint64_t token, std::uint64_t heir);
  // Those that a restore has brought back, and that had ended before one of the claimant's.
  void bequeath_outlived(const AttachSource& request, const Claim& claim, const Campus& campus);
  bool is_from_backup(const Tenure& tenure) const {
    return tenure.binding && tenure.state == LeaseState::active && tenure.history != roll_call_.history();
  }
  void forget_earlier_standbys(Tenure& tenure) const;
  bool must_wait_for_moves(const AttachSource& request, const Campus& campus,
                           const std::vector<std::uint64_t>& predecessors) const;
  // Pairs of one of the sensors and an id that it had before an edit.
  static std::vector<std::pair<SensorId, SensorId>> renumbered(const SensorSet& sensors,
                                                               const Campus& campus);

  RollCall roll_call_;
  bool operator_has_spoken_ = false;  // Since the restore.
  Micros unix_time_ = 0;
  std::vector<Seat> seats_;
  std::map<std::uint64_t, Tenure> tenures_;
  std::uint64_t incarnations_ = 0;
};

}  // namespace grove::sim
