#pragma once

#include <optional>
#include <string>

#include "io/tabular/table.h"

namespace grove {

// The columns of a point list that are no tags.
struct PointColumns {
  using Column = std::optional<std::size_t>;

  // Without a list of links, the column of relays may be missing.
  PointColumns(Cells header, bool has_links);

  std::string missing() const;
  bool has(Column column) const;

  Column sensor, metric, relay, count, segment, backup, rate, unit, min, max, resolution, error_codes, period;
  Column hold, sensor_unit, scale, offset, bands, kind, per_sensor;
  Column modbus_register, site;  // They stay tags.
  bool needs_relay;
};

// The tag that a column becomes: its folded title, or the Modbus setting that device manuals call so.
std::string tag_of_title(std::string_view title, Cells header);

inline bool is_poll_setting(std::string_view tag) {
  return tag.starts_with("modbus_") || tag.starts_with("bacnet_");
}

// For a tag that sounds like a setting, the column that is meant for that. Otherwise "".
std::string_view setting_resembling(std::string_view tag);

}  // namespace grove
