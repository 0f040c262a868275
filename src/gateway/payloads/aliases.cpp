#include "gateway/payloads/aliases.h"

#include <fmt/format.h>

#include <set>

#include "io/tabular/cell_text.h"
#include "io/tabular/table.h"
#include "model/campus/lookup.h"
#include "model/campus/names.h"

namespace grove::gateway {

Aliases read_aliases(const std::filesystem::path& file, const Campus& campus) {
  std::optional<std::size_t> name_column;
  std::optional<std::size_t> sensor_column;
  const auto check_header = [&](Cells cells) {
    name_column = find_column(cells, {"name", "alias"});
    sensor_column = find_column(cells, {"sensor"});
    return missing_columns({{"name", name_column}, {"sensor", sensor_column}});
  };
  const Table table(file, check_header, std::nullopt);
  const SensorIndex sensors(campus);
  std::set<std::string> retired;
  for (const Sensor& sensor : campus.sensors.stored()) {
    if (sensor.retired()) retired.insert(normalized(sensor.name));
  }
  Aliases aliases;
  Aliases of_others;
  for (std::size_t row = 1; row < table.rows(); ++row) {
    const std::string_view name = table.cell(row, name_column);
    const std::string_view spelling = table.cell(row, sensor_column);
    if (name.empty() || spelling.empty()) table.fail(row, "a cell is missing");
    const auto id = sensors.find(spelling);
    // One file may serve many sites, so only a reading under this name shows that the row is wrong.
    // Nor may the removal of a sensor keep the gateway from starting.
    if (!id && (campus.is_slice() || retired.contains(normalized(spelling)))) {
      of_others.emplace(normalized(name), spelling);
      continue;
    }
    if (!id) table.fail(row, fmt::format("the campus has no sensor {}", shown(spelling)));
    const std::string& sensor = campus.sensors[*id].name;
    if (aliases.emplace(normalized(name), sensor).first->second != sensor)
      table.fail(row, fmt::format("{} already stands for another sensor", shown(name)));
  }
  aliases.merge(of_others);
  return aliases;
}

}  // namespace grove::gateway
