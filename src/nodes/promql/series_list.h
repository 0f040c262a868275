#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "nodes/promql/budget.h"
#include "nodes/promql/series.h"

namespace grove::promql {

// Numbers sets of labels in the order in which they first come.
class LabelNumbers {
 public:
  // The caller keeps `bytes_each` for each set.
  LabelNumbers(Budget& budget, std::size_t bytes_each) : hold_(budget), bytes_each_(bytes_each) {}

  // A new set gets the number size().
  std::size_t number_of(const Labels& labels);
  std::optional<std::size_t> find(const Labels& labels) const;

 private:
  Budget::Hold hold_;
  std::size_t bytes_each_;
  absl::flat_hash_map<Labels, std::size_t> numbers_;
  // Series come in order of their labels, so neighbours often share a group.
  Labels last_;
  std::size_t last_number_ = 0;
};

// Series that are all held at once.
class SeriesList {
 public:
  explicit SeriesList(Budget& budget) : hold_(budget) {}
  SeriesList(Budget& budget, Operand operand);

  void add(Series& one);
  // Hands on those that have a value, and leaves them all unspecified.
  void pour_into(SeriesSink sink);

  std::vector<Series> series;

 private:
  Budget::Hold hold_;
};

// Joins the series that an operation has left with the same labels.
class SeriesMerger {
 public:
  // Prometheus lets most operations join series that have no step in common, but not all.
  enum class Clash : std::uint8_t { at_one_step, at_any_steps };

  explicit SeriesMerger(Budget& budget, Clash clash = Clash::at_one_step)
      : clash_(clash), numbers_(budget, 0), list_(budget) {}

  // Throws Unanswerable at a clash.
  void add(Series& one);
  // Nothing may be added after these.
  void sort_by_labels() { std::ranges::sort(list_.series, {}, &Series::labels); }
  void pour_into(SeriesSink sink) { list_.pour_into(sink); }

 private:
  Clash clash_;
  LabelNumbers numbers_;
  SeriesList list_;
};

}  // namespace grove::promql
