#include "clients/gateway/aliases.h"

#include <fmt/format.h>

#include <utility>

#include "io/tabular/cell_text.h"
#include "io/tabular/csv_reader.h"
#include "model/campus/lookup.h"

namespace grove::gateway {

Aliases read_aliases(const std::filesystem::path& file, const Campus& campus) {
  const SensorIndex sensors(campus);
  InputFile input(file);
  std::optional<std::size_t> name_column;
  std::optional<std::size_t> sensor_column;
  const auto is_header = [&](Cells cells) {
    name_column = find_column(cells, {"name", "alias"});
    sensor_column = find_column(cells, {"sensor"});
    return name_column && sensor_column;
  };
  CsvReader reader(input, is_header, "the columns name and sensor");
  Aliases aliases;
  for (bool past_header = false; reader.fill();) {
    while (reader.next_row()) {
      if (!std::exchange(past_header, true)) continue;
      if (reader.cells().size() <= std::max(*name_column, *sensor_column)) reader.fail("a cell is missing");
      const std::string_view name = reader.cells()[*name_column];
      const std::string_view sensor = reader.cells()[*sensor_column];
      if (!sensors.find(sensor)) reader.fail(fmt::format("the campus has no sensor {}", shown(sensor)));
      if (aliases.emplace(name, sensor).first->second != sensor) {
        reader.fail(fmt::format("{} already stands for another sensor", shown(name)));
      }
    }
  }
  return aliases;
}

}  // namespace grove::gateway
