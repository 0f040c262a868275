#pragma once

#include "nodes/samples/stored_samples.h"

// The JSON with which Prometheus's query API lists what there is. A query editor and a dashboard's variables
// ask for these.
namespace grove {

// The series that match any of some selectors, and have a sample from one time to another.
class LabelLists {
 public:
  struct Scope {
    std::vector<std::vector<promql::Matcher>> selectors;  // Empty: all series.
    promql::Millis start = -promql::furthest_time;
    promql::Millis end = promql::furthest_time;
  };

  // Keeps the references.
  LabelLists(const Scope& scope, const View& view, const SeriesCatalog& catalog, promql::Budget& budget);

  // At most how many series the scope has. It takes little memory.
  static std::size_t most_series(const Scope& scope, const SeriesCatalog& catalog, promql::Budget& budget);

  std::string series();
  std::string label_names();
  std::string values_of(std::string_view label);

 private:
  using Pick = SeriesCatalog::Pick;

  std::vector<Pick> with_samples(std::span<const Pick> picks);
  // The distinct texts that texts_of(labels, add) names for the series.
  template <class TextsOf>
  std::string list(TextsOf texts_of);

  const Scope& scope_;
  const View& view_;
  const SeriesCatalog& catalog_;
  StoredSamples samples_;
  promql::Budget& budget_;
  promql::Budget::Hold hold_;
  std::vector<Pick> picks_;
};

// The type, the help and the unit of at most so many names, or only of this one if it is not empty.
std::string metadata_of(const SeriesCatalog& catalog, std::string_view name, std::size_t limit);

}  // namespace grove
