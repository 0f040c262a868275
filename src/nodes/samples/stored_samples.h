#pragma once

#include "nodes/promql/sample_source.h"
#include "nodes/samples/figure_table.h"

namespace grove {

// The complete rounds of a view, as the samples of Prometheus's query API. Keeps the references. Its
// functions throw Unanswerable, and what reading cells throws.
class StoredSamples : public promql::SampleSource {
 public:
  using Pick = SeriesCatalog::Pick;

  // The catalog is that of the view's timeline and reader.
  StoredSamples(const View& view, const SeriesCatalog& catalog, promql::Budget& budget)
      : view_(view), catalog_(catalog), budget_(budget), table_(view, catalog.campus_labels(), budget) {}

  // Long enough to find the newest complete round of a site whose gateway waits its whole lateness, or in
  // which a sensor has just fallen silent.
  static promql::Millis usual_lookback(const View& view);

  struct Cost {
    std::size_t series = 0;
    std::size_t given_series = 0;  // About how many it gives, if it adds them up.
    std::size_t rows = 0;          // Of one series, at most.
    double cells = 0;              // Of all.
    double work = 0;               // In a budget's units.
  };
  // Whether no reading can change what it gives.
  bool is_final(const promql::Read& read) const;
  // It reads next to nothing, so a query that is too large is refused at once.
  Cost cost_of(const promql::Read& read) const;
  void read(const promql::Read& read, promql::SampleSink sink) override;
  std::size_t steps_at_once(const promql::Read& read) override;

  // Calls visit(place, samples) for each of the picks that has a sample, in their order. It ignores the
  // read's matchers, and passes over rounds that the reader may not read.
  void read_picks(const promql::Read& read, std::span<const Pick> picks,
                  absl::FunctionRef<void(std::size_t, std::span<const promql::Sample>)> visit);

 private:
  // Those of the matching series that have any of these rounds.
  std::vector<Pick> select(const promql::Read& read, promql::Budget::Hold& hold) const;
  void require_own(const promql::Read& read, std::span<const Pick> picks, RoundRange rounds) const;

  const View& view_;
  const SeriesCatalog& catalog_;
  promql::Budget& budget_;
  FigureTable table_;
};

}  // namespace grove
