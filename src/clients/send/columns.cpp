#include "clients/send/columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/errors.h"
#include "io/tabular/cell_text.h"

namespace grove::send {
namespace {

bool find_moment(Cells row, const std::string& time_column, Columns& columns) {
  std::optional<std::size_t> moment;
  if (!time_column.empty()) {
    const auto named = std::ranges::find(row, folded(time_column), folded);
    if (named != row.end()) moment = named - row.begin();
    columns.timed = true;
  } else if (moment = find_column(row, {"round"}); !moment) {
    moment = find_column(row, {"timestamp", "time_stamp", "datetime", "date_time", "date/time", "date",
                               "time", "_time", "ts"});
    if (moment && moment == find_column(row, {"date"})) columns.time_of_day = find_column(row, {"time"});
    columns.timed = true;
  }
  columns.moment = moment.value_or(0);
  return moment.has_value();
}

void find_sensor_columns(Cells row, SensorNames& sensors, Columns& columns) {
  std::unordered_map<SensorId, std::size_t> column_of;
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (column == columns.moment || column == columns.time_of_day || row[column].empty()) continue;
    auto sensor = sensors.find(row[column]);
    if (!sensor) sensor = sensors.find(without_unit(row[column]));
    if (!sensor) {
      columns.ignored.emplace_back(row[column]);
      continue;
    }
    if (const auto [first, is_new] = column_of.emplace(*sensor, column); !is_new) {
      throw UserError(fmt::format("columns {} and {} of the header both name the sensor {}",
                                  first->second + 1, column + 1, shown(row[column])));
    }
    columns.wide.push_back({column, *sensor});
  }
}

}  // namespace

std::optional<Columns> find_columns(Cells row, SensorNames& sensors, const std::string& time_column) {
  Columns columns{.titles = {row.begin(), row.end()}};
  if (!find_moment(row, time_column, columns)) {
    if (row.size() != 3 || !parse_decimal(row[0]) || !sensors.find(row[1]) || !time_column.empty())
      return std::nullopt;
    return Columns{.sensor = 1, .value = 2, .titles = {"round", "sensor", "value"}, .header_is_data = true};
  }
  const auto sensor = find_column(row, {"sensor", "sensor_name", "sensor_id", "point", "point_name", "name"});
  const auto value = find_column(row, {"value", "reading", "_value"});
  if (sensor && value) {
    columns.sensor = *sensor;
    columns.value = *value;
    return columns;
  }
  find_sensor_columns(row, sensors, columns);
  return columns.wide.empty() ? std::nullopt : std::optional(columns);
}

std::string wanted_columns(const std::string& time_column) {
  return fmt::format(
      R"(a column {}, and either "sensor" and "value" or columns named as the campus's sensors)",
      time_column.empty() ? R"("round" or "time" (or see --time-column))" : shown(time_column));
}

}  // namespace grove::send
