#include "lab/bench/efficiency.h"

#include <numeric>

#include "lab/bench/rate.h"
#include "planner/network.h"

namespace grove::bench {
namespace {

// Of those that were measured, or 0.
double mean_of(const std::vector<double>& bits) {
  const auto measured = std::ranges::count_if(bits, [](double one) { return one > 0; });
  return measured == 0 ? 0 : std::accumulate(bits.begin(), bits.end(), 0.0) / static_cast<double>(measured);
}

// Makes each link as much faster as its records were smaller than the model's mean.
void scale_links(Campus& campus, const std::vector<double>& record_bits) {
  const double mean = mean_of(record_bits);
  if (mean == 0) return;
  std::vector<double> model_bits;
  for (const Series& series : campus.series) {
    if (series.sensor_count > 0) model_bits.push_back(planning::record_bits(campus, series));
  }
  const double model_mean = mean_of(model_bits);
  for (std::size_t link = 0; link < campus.links.size(); ++link) {
    const bool is_measured = link < record_bits.size() && record_bits[link] > 0;
    campus.links[link].mbps *= model_mean / (is_measured ? record_bits[link] : mean);
  }
}

void scale_segments(Campus& campus, const std::vector<double>& reading_bits) {
  const double mean = mean_of(reading_bits);
  if (mean == 0) return;
  const std::vector<double> model_rates = planning::Network(campus, stated_rates(campus)).segment_rate;
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    if (model_rates[id] == planning::unlimited) continue;
    Segment& segment = campus.segments[id];
    const bool is_measured = id < reading_bits.size() && reading_bits[id] > 0;
    const double row_bits =
        (is_measured ? reading_bits[id] : mean) * static_cast<double>(segment.sensors.size());
    segment.mbps *= segment.mbps * 1e6 / row_bits / model_rates[id];
  }
}

check::Figures unless_zero(double value) {
  return value > 0 ? check::Figures(check::rounded(value)) : nullptr;
}

}  // namespace

std::optional<double> bound_at_sizes(const Campus& campus, const check::CodedSizes& sizes) {
  if (mean_of(sizes.record_bits) == 0 && mean_of(sizes.reading_bits) == 0) return std::nullopt;
  Campus scaled = campus;
  scale_links(scaled, sizes.record_bits);
  scale_segments(scaled, sizes.reading_bits);
  return bound_of(scaled);
}

check::Figures figures_on(const Campus& campus, const check::History& history, double bound) {
  check::Figures figures = check::figures_of(history, bound);
  const check::CodedSizes& sizes = history.passes.front().coded_sizes;
  const std::optional<double> coded_bound = bound_at_sizes(campus, sizes);
  figures["efficiency"] = nullptr;
  if (coded_bound)
    figures["efficiency"] = check::rounded(figures["rounds_per_s"].get<double>() / *coded_bound, 4);
  figures["coded_bound"] = unless_zero(coded_bound.value_or(0));
  figures["mean_reading_bits"] = unless_zero(mean_of(sizes.reading_bits));
  figures["mean_record_bits"] = unless_zero(mean_of(sizes.record_bits));
  figures["campus"] = campus.name;
  return figures;
}

}  // namespace grove::bench
