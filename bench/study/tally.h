#pragma once

#include <deque>
#include <vector>

#include "protocol/collector/collector_host.h"

namespace grove::study {

// Waits, in buckets of 0.1 ms.
class Waits {
 public:
  void add(Micros wait, std::uint64_t weight);
  double quantile_ms(double share) const;

 private:
  static constexpr Micros bucket_time = 100;
  std::vector<std::uint64_t> buckets_;
  std::uint64_t total_ = 0;
};

// A checksum that adds up as the readings do, whatever groups they come in.
std::uint64_t checksum(SeriesId series, std::uint64_t count, Uint128 sum, Uint128 sum_squares);

// Holds each final round against what the sources were given, at one checksum a round.
class Tally {
 public:
  explicit Tally(const Campus& campus) : campus_(campus) {}

  void on_offered(Round round, std::uint64_t row_checksum, Micros due);
  void on_applied(const AppliedEntry& applied, const LogEntry& entry, Round ledger_final_below, Micros now);

  Round final_below = 0;
  std::uint64_t wrong_rounds = 0;
  Waits saved_waits;  // Of on-time readings.
  Waits final_waits;  // From when a round's first reading was due.

 private:
  struct OpenRound {
    std::uint64_t balance = 0;
    Micros due = never;
  };

  OpenRound& open_round(Round round);
  void take(const Partial& partial);

  const Campus& campus_;
  LogIndex applied_index_ = 0;
  std::deque<OpenRound> open_;  // From final_below on.
};

}  // namespace grove::study
