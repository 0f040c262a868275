// The functions that take a range.
#include "nodes/promql/arithmetic.h"
#include "nodes/promql/functions.h"

namespace grove::promql {
namespace {

using Way = Function::Way;

double seconds(Millis time) { return static_cast<double>(time) / 1000; }

double present(const Window& /*window*/) { return 1; }
double count(const Window& window) { return static_cast<double>(window.samples.size()); }

double count_of_all(const Window& window) {
  double all = 0;
  for (const Sample& sample : window.samples) all += sample.count;
  return all;
}

double sum(const Window& window) {
  CarefulSum all;
  for (const Sample& sample : window.samples) all.add(sample.value);
  return all.total();
}

double mean(const Window& window) {
  CarefulSum so_far;
  for (double seen = 0; const Sample& sample : window.samples)
    so_far.add(change_of_mean(so_far.rough, sample.value, (seen += sample.count) / sample.count));
  return so_far.total();
}

template <double (*Choose)(double, double)>
double extreme(const Window& window) {
  double kept = not_a_number;
  for (const Sample& sample : window.samples) kept = Choose(kept, sample.value);
  return kept;
}

// By Welford's method.
double variance(const Window& window) {
  CarefulSum centre;
  CarefulSum squares;
  for (double seen = 0; const Sample& sample : window.samples) {
    const double distance = sample.value - centre.total();
    centre.add(distance / ++seen);
    squares.add(distance * (sample.value - centre.total()));
  }
  return (squares.rough + squares.lost) / count(window);
}
double deviation(const Window& window) { return std::sqrt(variance(window)); }

double quantile(const Window& window) {
  std::vector<double> values(window.samples.size());
  std::ranges::transform(window.samples, values.begin(), &Sample::value);
  return quantile_of(window.scalars[0], values);
}

// How many samples differ from the one before in this way.
template <bool (*Counts)(double before, double value)>
double count_steps(const Window& window) {
  double found = 0;
  for (std::size_t i = 1; i < window.samples.size(); ++i)
    found += Counts(window.samples[i - 1].value, window.samples[i].value) ? 1 : 0;
  return found;
}
bool has_changed(double before, double value) {
  return before != value && !(std::isnan(before) && std::isnan(value));
}
bool has_fallen(double before, double value) { return value < before; }

// A counter that falls has started again from 0.
enum class Change : std::uint8_t { of_gauge, of_counter, of_counter_per_second };

// From the first sample to the last, and stretched to an end of the range if that is no further away than
// samples usually are. Otherwise the series began or ended within the range, half a gap beyond its samples.
template <Change Kind>
double stretched_change(const Window& window) {
  constexpr double longest_usual_gap = 1.1;
  const std::span<const Sample> samples = window.samples;
  if (samples.size() < 2) return no_value;
  const Sample& first = samples.front();
  double change = samples.back().value - first.value;
  for (std::size_t i = 1; Kind != Change::of_gauge && i < samples.size(); ++i) {
    if (has_fallen(samples[i - 1].value, samples[i].value)) change += samples[i - 1].value;
  }
  const double span = seconds(samples.back().time - first.time);
  const double gap = span / (count(window) - 1);
  double lead = seconds(first.time - window.start);
  // A counter was never below 0.
  if (Kind != Change::of_gauge && change > 0 && first.value >= 0)
    lead = std::min(lead, span * (first.value / change));
  const auto reach = [&](double to_end) { return to_end < gap * longest_usual_gap ? to_end : gap / 2; };
  const double stretch = (span + reach(lead) + reach(seconds(window.end - samples.back().time))) / span;
  return change *
         (Kind == Change::of_counter_per_second ? stretch / seconds(window.end - window.start) : stretch);
}

double last_change(const Window& window) {
  if (window.samples.size() < 2) return no_value;
  const std::span<const Sample> pair = window.samples.last(2);
  return pair[1].value - pair[0].value;
}

double last_rate(const Window& window) {
  if (window.samples.size() < 2) return no_value;
  const std::span<const Sample> pair = window.samples.last(2);
  return (has_fallen(pair[0].value, pair[1].value) ? pair[1].value : last_change(window)) /
         seconds(pair[1].time - pair[0].time);
}

// The line of least squares, with seconds counted from `origin`.
struct Line {
  Line(const Window& window, Millis origin) {
    const double first = window.samples.front().value;
    if (std::ranges::all_of(window.samples, [&](const Sample& sample) { return sample.value == first; })) {
      if (std::isfinite(first)) std::tie(slope, at_origin) = std::pair(0, first);
      return;
    }
    CarefulSum times;
    CarefulSum values;
    CarefulSum products;
    CarefulSum squares;
    for (const Sample& sample : window.samples) {
      const double time = seconds(sample.time - origin);
      times.add(time);
      values.add(sample.value);
      products.add(time * sample.value);
      squares.add(time * time);
    }
    if (!std::isfinite(values.total())) return;
    slope = (products.total() - times.total() * values.total() / count(window)) /
            (squares.total() - times.total() * times.total() / count(window));
    at_origin = values.total() / count(window) - slope * times.total() / count(window);
  }

  double slope = not_a_number;
  double at_origin = not_a_number;
};

double derivative(const Window& window) {
  return window.samples.size() < 2 ? no_value : Line(window, window.samples.front().time).slope;
}

double prediction(const Window& window) {
  if (window.samples.size() < 2) return no_value;
  const Line line(window, window.now);
  return line.slope * window.scalars[0] + line.at_origin;
}

// Double exponential smoothing.
double smoothed(const Window& window) {
  const auto [of_level, of_trend] = window.scalars;
  if (of_level <= 0 || of_level >= 1 || of_trend <= 0 || of_trend >= 1)
    throw Unanswerable("the two factors of holt_winters must be between 0 and 1");
  if (window.samples.size() < 2) return no_value;
  double level = window.samples[0].value;
  double trend = window.samples[1].value - level;
  for (const Sample& sample : window.samples.subspan(1)) {
    const double before = std::exchange(level, of_level * sample.value + (1 - of_level) * (level + trend));
    trend = of_trend * (level - before) + (1 - of_trend) * trend;
  }
  return level;
}

constexpr Function over(std::string_view name, double (*of_window)(const Window&), Need need = Need::all,
                        std::string_view arguments = "r") {
  return {name, arguments, Way::of_window, nullptr, of_window, need};
}

constexpr std::array functions{
    over("sum_over_time", sum, Need::sum),
    over("min_over_time", extreme<lower_of>, Need::min),
    over("max_over_time", extreme<higher_of>, Need::max),
    over("present_over_time", present, Need::presence),
    over("count_over_time", count_of_all, Need::mean),
    over("avg_over_time", mean, Need::mean),
    over("stdvar_over_time", variance),
    over("stddev_over_time", deviation),
    over("quantile_over_time", quantile, Need::all, "sr"),
    over("changes", count_steps<has_changed>),
    over("resets", count_steps<has_fallen>),
    over("delta", stretched_change<Change::of_gauge>),
    over("increase", stretched_change<Change::of_counter>),
    over("rate", stretched_change<Change::of_counter_per_second>),
    over("idelta", last_change),
    over("irate", last_rate),
    over("deriv", derivative),
    over("holt_winters", smoothed, Need::all, "rss"),
    Function{"absent_over_time", "r", Way::absent, nullptr, present, Need::presence},
    Function{"predict_linear", "rs", Way::of_window, nullptr, prediction, Need::all, /*reads_clock=*/true},
    Function{"last_over_time", "r", Way::of_window, nullptr, latest_value, Need::latest, false,
             /*keeps_name=*/true},
};

}  // namespace

std::span<const Function> window_functions() { return functions; }

double latest_value(const Window& window) { return window.samples.back().value; }
double latest_time(const Window& window) { return seconds(window.samples.back().time); }

}  // namespace grove::promql
