#pragma once

#include "results/counter_rules.h"
#include "results/meter_layout.h"
#include "results/view.h"

// What flushes store about additive metrics and counters, and what its cells mean.
namespace grove {

// Summarizes the rounds before the view's `final_below`. The view needs no snapshot, as a flush brings it.
std::shared_ptr<const store::Summarizer> meter_summarizer(View view);

// How a metric's steps become whole units of its last decimal.
struct MeterScale {
  explicit MeterScale(const Metric& metric);

  Decimal reading(Uint128 steps) const { return {min + static_cast<Int128>(steps) * step, scale}; }

  std::uint32_t scale;
  Int128 min;
  Int128 step;
};

// Sums of readings in units of one decimal, whichever definition of their metric they have. A long double
// holds those exactly up to 19 digits, and never overflows.
class LoadScale {
 public:
  LoadScale(const Campus& campus, std::span<const SeriesId> series);

  long double units(MetricId metric, std::uint64_t count, Uint128 sum) const {
    const Definition& own = *std::ranges::find(definitions_, metric, &Definition::metric);
    // The processor converts 64 bits by itself.
    const auto steps = sum >> 63 == 0 ? static_cast<long double>(static_cast<std::int64_t>(sum))
                                      : static_cast<long double>(sum);
    return own.min * static_cast<std::int64_t>(count) + own.step * steps;
  }
  double mean(long double units, std::uint64_t rounds) const {
    return static_cast<double>(units / (units_in_one_ * static_cast<std::int64_t>(rounds)));
  }
  double value(long double units) const { return static_cast<double>(units / units_in_one_); }

 private:
  struct Definition {
    MetricId metric;
    long double min, step;
  };

  std::vector<Definition> definitions_;
  long double units_in_one_ = 1;
};

// A circuit's summary of some rounds. It is stored for each slot of level 1, in one of that slot's rounds, so
// only whole slots may be read.
struct LoadSummary {
  static LoadSummary of(const store::Cell& cell);
  store::Cell cell() const;

  std::uint64_t rounds = 0;  // With a reading.
  std::uint64_t readings = 0;
  double peak = 0;
};

// A stored remainder has so many decimals.
inline constexpr std::uint32_t remainder_scale = max_decimal_digits;

// By counter, as of the end of the summaries.
std::vector<CounterState> stored_counter_states(const View& view, const MeterLayout& layout);
// The rounds before it are summarized, or have no reading of a meter.
Round summaries_end(const View& view);

}  // namespace grove
