#include "lab/load/recording.h"

#include <absl/strings/match.h>
#include <fmt/core.h>

#include <cmath>

#include "base/errors.h"
#include "io/tabular/table.h"

namespace grove::load {
namespace {

std::size_t column_of(Cells header, std::string_view title) {
  const auto is_it = [&](std::string_view cell) {
    return absl::EqualsIgnoreCase(std::string(cell), std::string(title));
  };
  return std::ranges::find_if(header, is_it) - header.begin();
}

std::string missing_column(Cells header) {
  for (const std::string_view title : {"round", "sensor", "value"}) {
    if (column_of(header, title) == header.size()) return fmt::format("a column \"{}\"", title);
  }
  return "";
}

}  // namespace

Recording::Recording(const std::string& path) : path_(path) {
  Table table(path, missing_column, std::nullopt);
  const std::vector<std::string_view> header = table.header();
  const std::size_t round = column_of(header, "round");
  const std::size_t sensor = column_of(header, "sensor");
  const std::size_t value = column_of(header, "value");
  table.study_numbers(value);
  const auto number = [&](std::size_t row, std::size_t column) {
    return to_double(table.number(row, column, table.cell(row, column)));
  };

  std::map<std::string_view, std::map<double, double>> by_sensor_and_round;
  for (std::size_t row = 1; row < table.rows(); ++row) {
    if (table.cell(row, value).empty()) continue;
    by_sensor_and_round[table.cell(row, sensor)][number(row, round)] = number(row, value);
  }
  if (by_sensor_and_round.empty()) throw UserError(fmt::format("{} has no values", path));
  for (const auto& [name, by_round] : by_sensor_and_round) {
    std::vector<double>& values = series_.emplace_back();
    for (const auto& reading : by_round) values.push_back(reading.second);
  }
}

std::span<const Trace> Recording::traces_for(const Metric& metric) {
  std::vector<Trace>& traces = traces_by_metric_[metric.name];
  if (!traces.empty()) return traces;
  const auto in_steps = [min = to_double(metric.min), step = to_double(metric.resolution)](double value) {
    return std::round((value - min) / step);
  };
  for (const std::vector<double>& values : series_) {
    const auto [least, most] = std::ranges::minmax(values);
    if (in_steps(least) < 0 || in_steps(most) > static_cast<double>(metric.steps)) continue;
    Trace& trace = traces.emplace_back(2 * values.size());
    for (std::size_t index = 0; index < values.size(); ++index) {
      trace[index] = trace[trace.size() - 1 - index] = static_cast<std::uint64_t>(in_steps(values[index]));
    }
  }
  if (traces.empty()) {
    throw UserError(fmt::format("no series of {} stays within the range of {}, {} to {}", path_, metric.name,
                                to_string(metric.min), to_string(metric.max)));
  }
  return traces;
}

}  // namespace grove::load
