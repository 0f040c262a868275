#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "record.h"

namespace audit {

struct Sums {
  std::uint64_t count = 0;
  std::uint64_t sum = 0;
  std::uint64_t squares = 0;

  void add(std::uint64_t value) { *this += {1, value, value * value}; }
  void operator+=(const Sums& other) {
    count += other.count;
    sum += other.sum;
    squares += other.squares;
  }
  bool operator==(const Sums&) const = default;
};

// One round's sums, by series.
using Row = std::vector<Sums>;

// Prints the first few breaches of each promise, as `breach KIND TEXT`.
class Findings {
 public:
  void add(const std::string& kind, const std::string& text);

 private:
  std::map<std::string, std::uint64_t> counts_;
};

// What the results must be, going by nothing but what the sources offered and heard.
class History {
 public:
  // Checks that each reading had one verdict, in order, and that no two sources heard `saved` for one.
  History(const std::filesystem::path& record, Findings& findings);

  Round first() const { return first_; }
  Round end() const { return end_; }
  std::size_t series_count() const { return series_count_; }
  std::size_t sensor_count() const { return sensors_.size(); }

  // The sums of the saved readings of a round, and of those that are not `missing`.
  std::span<const Sums> saved_in(Round round) const;
  Row saved_in(Round round, const std::vector<bool>& missing) const;

  // Whether `result` is `saved` plus rows that crashed sources left unanswered, at most one a segment.
  bool explains(Round round, std::span<const Sums> saved, std::span<const Sums> result,
                const std::vector<bool>& missing = {}) const;

  // Prints `outcome LIFE VERDICT READINGS FIRST END` for each life and verdict.
  void print_outcomes() const;

 private:
  void check_verdicts(const Life& life, std::uint32_t sensor, std::span<Run> runs, Findings& findings);
  void add_up(Round first, Round end);
  const Run* saved_run(std::uint32_t sensor, Round round) const;
  std::uint32_t value_in(const Run& run, Round round) const;

  std::vector<Sensor> sensors_;
  std::vector<Life> lives_;
  std::vector<Run> runs_;
  std::vector<std::vector<Run>> saved_;  // By sensor, in order of rounds.
  std::vector<Run> unanswered_;
  std::vector<Sums> table_;  // By round, then series.
  Row empty_;
  std::size_t series_count_ = 0;
  Round first_ = 0;
  Round end_ = 0;
};

}  // namespace audit
