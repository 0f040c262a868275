#pragma once

#include <map>
#include <vector>

#include "collector/collector_host.h"
#include "grove/verdict.h"
#include "sim/network.h"

namespace grove::sim {

// Holds what sources heard against what the replicas applied, and throws Violation at the first broken
// promise.
class Auditor {
 public:
  Auditor(const Campus& campus, const Network& network)
      : campus_(campus), network_(network), sensors_(campus.sensors.size()) {}

  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger);
  void on_verdict(Round round, SensorId sensor, std::uint64_t value, Verdict verdict);
  // Once every reading has its verdict: each result must be made of exactly the saved ones.
  void check_results() const;

  LogIndex committed_index() const { return history_.empty() ? 0 : history_.rbegin()->first; }
  Round final_below() const { return final_below_; }
  std::uint64_t saved_count() const { return saved_count_; }

 private:
  struct Totals {
    std::uint64_t count = 0;
    Uint128 sum = 0;
    Uint128 sum_squares = 0;
    bool operator==(const Totals&) const = default;
  };
  enum class Cell : std::uint8_t { absent, skipped, counted, acknowledged };
  struct RoundRecord {
    std::vector<Cell> cells;
    std::vector<Totals> result;
    std::vector<Totals> saved;
  };
  struct SensorRecord {
    Round spoken_until = 0;
    bool excused = false;
  };

  RoundRecord& record_of(Round round);
  void take(const Partial& partial);
  void follow_attach(const Attach& attach, const Ledger& ledger);
  void check_expiry(const Expire& expire);
  void check_finality(Round final_below);

  const Campus& campus_;
  const Network& network_;
  std::map<LogIndex, std::tuple<std::uint64_t, Micros, std::size_t, Round>> history_;
  std::map<Round, RoundRecord> rounds_;
  std::vector<SensorRecord> sensors_;
  std::map<Round, Micros> first_passed_;  // When any sensor first got to each round.
  Round final_below_ = 0;
  std::uint64_t saved_count_ = 0;
};

}  // namespace grove::sim
