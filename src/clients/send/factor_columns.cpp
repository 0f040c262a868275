#include "clients/send/factor_columns.h"

#include <fmt/format.h>

#include <map>

#include "io/tabular/cell_text.h"
#include "model/readings/stated_factor.h"

namespace grove::send {
namespace {

bool is_plain(Cells row, std::size_t column) { return column < row.size() && is_plain_factor(row[column]); }

}  // namespace

std::vector<std::size_t> FactorColumns::find_nearest(Cells row, SensorId sensor,
                                                     const Columns::Values& values) const {
  const Metric& metric = campus_.metric_of(sensor);
  const Unit* const unit = find_unit(metric.unit);
  const std::string& title = columns_.titles[values.column];
  const std::string& name = is_value_key(title) ? campus_.sensors[sensor].name : title;
  std::map<std::uint32_t, std::vector<std::size_t>> by_distance;
  for (const std::size_t column : columns_.factors) {
    const std::string_view subject = read_factor_key(columns_.titles[column]).subject;
    if (const auto distance = distance_of_factor(columns_.titles[column], is_plain(row, column), subject,
                                                 name, metric.name, unit))
      by_distance[*distance].push_back(column);
  }
  return by_distance.empty() ? std::vector<std::size_t>() : by_distance.begin()->second;
}

std::string FactorColumns::check(Cells row, SensorId sensor, const Columns::Values& values,
                                 const Calibration* calibration) {
  std::vector<bool> are_plain;
  are_plain.reserve(columns_.factors.size());
  for (const std::size_t column : columns_.factors) are_plain.push_back(is_plain(row, column));
  const auto [nearest, is_new] = nearest_.try_emplace({sensor, std::move(are_plain)});
  if (is_new) nearest->second = find_nearest(row, sensor, values);
  for (const std::size_t column : nearest->second) {
    if (column >= row.size()) break;
    const std::string& title = columns_.titles[column];
    if (may_be_power_factor(title, row[column]) &&
        are_keys_of_a_meter(columns_.titles, is_plain(row, column)))
      continue;
    const std::string scale = missing_scale(read_factor_key(title).role, row[column],
                                            calibration != nullptr ? to_double(calibration->scale) : 1);
    if (scale.empty()) continue;
    return fmt::format(
        "{0} in column {1} may be a factor of {2}. If it is not yet applied, give the sensor {3} in the "
        "campus "
        "file, and otherwise give --ignore-column {1}",
        shown(row[column]), shown(title), shown(campus_.sensors[sensor].name), scale);
  }
  return "";
}

}  // namespace grove::send
