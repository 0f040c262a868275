#pragma once

#include "nodes/promql/sample_source.h"
#include "nodes/samples/series_catalog.h"

namespace grove {

// The complete rounds of a view, as the samples of Prometheus's query API. Keeps the references. Its
// functions throw Unanswerable, and what reading cells throws.
class StoredSamples : public promql::SampleSource {
 public:
  using Pick = SeriesCatalog::Pick;

  // The catalog is that of the view's timeline and reader.
  StoredSamples(const View& view, const SeriesCatalog& catalog) : view_(view), catalog_(catalog) {}

  // Long enough to find the newest complete round of a site whose gateway waits its whole lateness, or in
  // which a sensor has just fallen silent.
  static promql::Millis usual_lookback(const View& view);

  struct Cost {
    std::size_t series = 0;
    std::size_t rows = 0;  // Of one series, at most.
    double cells = 0;      // Of all.
    double work = 0;       // In a budget's units.
  };
  // It reads next to nothing, so a query that is too large is refused at once.
  Cost cost_of(const promql::Read& read, promql::Budget& budget) const;
  void read(const promql::Read& read, promql::Budget& budget, promql::SampleSink sink) override;

  // Calls visit(place, samples) for each of the picks that has a sample, in their order. It ignores the
  // read's matchers, and passes over rounds that the reader may not read.
  void read_picks(const promql::Read& read, std::span<const Pick> picks, promql::Budget& budget,
                  absl::FunctionRef<void(std::size_t, std::span<const promql::Sample>)> visit) const;

 private:
  // Those of the matching series that have any of these rounds.
  std::vector<Pick> select(const promql::Read& read, promql::Budget& budget,
                           promql::Budget::Hold& hold) const;
  void require_own(const promql::Read& read, std::span<const Pick> picks, RoundRange rounds) const;

  const View& view_;
  const SeriesCatalog& catalog_;
};

}  // namespace grove
