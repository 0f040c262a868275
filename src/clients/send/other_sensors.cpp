#include "clients/send/other_sensors.h"

#include <fmt/format.h>

#include "io/tabular/cell_text.h"

namespace grove::send {
namespace {

// Such as "device" and "Point Name". A lone "id" numbers the rows.
bool is_title_of_names(std::string_view title) {
  std::vector<std::string_view> words = words_of_key(title);
  if (words.size() == 2 && is_among({"id", "name", "no", "number", "path"}, words[1])) words.pop_back();
  return words.size() == 1 && is_among({"sensor", "point", "entity", "name", "device", "tag", "item", "topic",
                                        "meter", "logger", "node", "probe", "station", "serial", "mac"},
                                       words[0]);
}

}  // namespace

OtherSensors::OtherSensors(const Campus& campus, const Columns& columns, SensorNames& sensors)
    : campus_(campus), columns_(columns), sensors_(sensors) {
  for (const Columns::Stray& stray : columns.strays) suspects_.push_back({stray.column});
  for (const std::size_t column : columns.unused) {
    if (!std::ranges::binary_search(columns.strays, column, {}, &Columns::Stray::column))
      suspects_.push_back({column});
  }
  for (Suspect& suspect : suspects_) suspect.has_names = is_title_of_names(columns.titles[suspect.column]);
}

std::string OtherSensors::check(Cells row) {
  const SensorId own = columns_.values[0].sensor;
  for (auto& [column, has_names, latest] : suspects_) {
    const std::string_view text = column < row.size() ? row[column] : "";
    if (text.empty() || text == latest || (!has_names && NumberText::scan(text))) continue;
    const std::optional<SensorId> named = sensors_.find(text);
    const bool varies = has_names && !latest.empty() && folded(text) != folded(latest);
    latest = text;
    if (named.value_or(own) == own && !varies) continue;
    return fmt::format(
        "the column {0} says {1}, so not all rows are those of the sensor {2}; leave out --sensor, pick its "
        "rows "
        "with --where COLUMN=TEXT, or give --ignore-column {0}",
        shown(columns_.titles[column]), shown(text), shown(campus_.sensors[own].name));
  }
  return "";
}

}  // namespace grove::send
