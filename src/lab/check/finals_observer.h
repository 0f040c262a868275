#pragma once

#include <map>
#include <optional>
#include <span>

#include "lab/check/record.h"

namespace grove::check {

struct SeriesResult {
  SeriesKey series = 0;
  Sums sums;
  bool is_complete = false;  // Of a provisional one: it has promised not to change.
};

// Makes a FinalsRecord of the results that one reader is given, in the order given.
class FinalsObserver {
 public:
  FinalsObserver(const RunTerms& terms, std::string reader);

  // One that has seen what this one has, and has found no problem yet.
  FinalsObserver copy_for(std::string reader) const;

  // `now` is nullopt when reading back what has long been final.
  void on_final(Round round, std::span<const SeriesResult> results, std::optional<Micros> now);
  void on_provisional(Round round, std::span<const SeriesResult> results);
  // Every round before `end` is final, those that were left out for being empty too.
  void on_final_below(Round end);
  void on_problem(const std::string& description);

  const FinalsRecord& record() const { return record_; }

 private:
  // Bounds the memory for provisional counts. Past it, further rounds' counts go unchecked.
  static constexpr std::size_t max_provisional_counts = std::size_t{1} << 25;

  struct Count {
    SeriesKey series = 0;
    std::uint64_t readings : 63 = 0;
    bool is_complete : 1 = false;
  };

  void check_count(Round round, const Count& earlier, std::uint64_t readings, bool is_final);
  void check_provisional(Round round, std::span<const SeriesResult> finals);

  FinalsRecord record_;
  std::map<Round, std::vector<Count>> provisional_;  // The highest, in order of series.
  std::size_t provisional_counts_ = 0;
};

}  // namespace grove::check
