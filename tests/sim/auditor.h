#pragma once

#include <map>
#include <vector>

#include "grove/verdict.h"
#include "protocol/collector/collector_host.h"
#include "sim/network.h"
#include "sim/roll.h"

namespace grove::sim {

// Holds what sources heard against what the replicas applied, and throws Violation at the first broken
// promise.
class Auditor {
 public:
  struct Totals {
    std::uint64_t count = 0;
    Uint128 sum = 0;
    Uint128 sum_squares = 0;
    Extremes extremes;
    std::map<std::size_t, std::uint64_t> bands;  // Those that have a reading.

    void add(const Metric& metric, SensorId sensor, std::uint64_t steps);
    bool operator==(const Totals&) const = default;
  };

  explicit Auditor(const Network& network) : network_(&network) {}

  // Called while a replica leads. Its entries' times are the network's plus `clock_offset`.
  void on_leading(std::uint64_t term, Micros clock_offset) {
    terms_.try_emplace(term, network_->now(), clock_offset);
  }
  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger);
  void on_restored(LogIndex index, const Ledger& ledger) const;
  void on_verdict(std::uint64_t token, Round round, SensorId sensor, std::uint64_t value, Verdict verdict);
  // Once every reading has its verdict: each result must be made of exactly the saved ones.
  void check_results() const;
  // What the log has made of them so far.
  Totals result(Round round, SeriesId series) const;
  Round results_end() const { return taken_end_; }
  const Roll& roll() const { return roll_; }

  LogIndex committed_index() const { return history_.empty() ? 0 : history_.rbegin()->first; }
  Round final_below() const { return final_below_; }
  // Whether only a source that says that it is a replay can make this round final soon.
  bool needs_replay(Round round) const { return roll_.goes_by_clock() && round > clock_round_ + 1; }
  std::uint64_t saved_count() const { return saved_count_; }

 private:
  // An unnamed cell is skipped or counted. Its verdict, or the lack of one, tells which, and the totals must
  // agree.
  enum class Cell : std::uint8_t { absent, skipped, unnamed, counted, acknowledged };
  struct RoundRecord {
    std::vector<Cell> cells;
    std::vector<Totals> result;
    std::vector<Totals> saved;
    // By series. A wave names no sensors, so only the verdicts and the totals tell whose its readings are.
    std::vector<bool> has_wave;
  };
  struct EntryRecord {
    std::uint64_t term = 0;
    Micros unix_time = 0;
    std::size_t commands = 0;
    std::size_t ledger_digest = 0;
    bool operator==(const EntryRecord&) const = default;
  };
  struct TermRecord {
    Micros began = 0;
    Micros clock_offset = 0;
  };
  struct Lag {
    Micros at = 0;
    Micros behind = 0;  // Of the newest credible round's end, by the clock.
  };

  RoundRecord& record_of(Round round);
  void follow(const Command& command, Micros proposed_at, const Ledger& ledger);
  void attach(const AttachSource& request, const Ledger& ledger);
  bool may_have_kept_pace() const;
  bool may_be_credible(Round round) const;
  void note_closed_rounds();
  void note_credible(RoundRange rounds);
  void take(const Partial& partial, Micros proposed_at);
  void take(const Supplement& supplement);
  void take_wave(const Partial& wave);
  void check_names(const Partial& partial) const;
  void add_sums(const Partial& partial);
  void note_majority(Micros time);
  // Whether the round had been passed a whole grace ago.
  bool was_due(const std::map<Round, Micros>& passed_at, Round round) const;
  void check_expiry(const Expire& expire) const;
  void check_completeness(const Ledger& ledger);
  void check_finality(Round final_below);
  Round reached_by_most_in_service() const;
  bool is_justified(Verdict refusal, std::uint64_t token, Round round, SensorId sensor) const;

  const Network* network_;
  std::shared_ptr<const Campus> campus_;
  std::map<LogIndex, EntryRecord> history_;
  std::map<std::uint64_t, TermRecord> terms_;
  std::map<Round, RoundRecord> rounds_;
  Roll roll_;
  std::vector<Lag> lags_;                    // After each entry.
  std::vector<Micros> reported_at_;          // By sensor.
  std::map<Round, Micros> majority_passed_;  // When most sensors first stood at each round, in this term.
  std::map<Round, Micros> first_passed_;     // Likewise for any sensor, in any term.
  Round final_below_ = 0;
  Round taken_end_ = 0;
  Round replayed_ = 0;      // The furthest round at which a stated replay has begun.
  Round unbroken_end_ = 0;  // Of the rounds from 0 that each hold something or are final.
  Round credible_ = 0;      // No less than how far rounds have come by steps of a grace, or by a majority.
  Round clock_round_ = 0;
  Round last_clock_round_ = 0;  // Of the entry before.
  Round closed_by_any_ = 0;     // Before this, some sensor had closed each round at some edit or claim.
  Round last_edit_ = 0;
  Round complete_in_any_ = 0;          // Before this, readers may have been told that a row is complete.
  std::vector<Round> complete_below_;  // By series. Empty after a restore, which breaks that promise.
  std::uint64_t saved_count_ = 0;
};

}  // namespace grove::sim
