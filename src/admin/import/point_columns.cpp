#include "admin/import/point_columns.h"

#include <algorithm>
#include <array>
#include <regex>

#include "admin/import/lists.h"

namespace grove {
namespace {

// Without a unit, and with an underscore or nothing between words.
bool is_titled(std::string_view title, const std::string& pattern) {
  constexpr std::size_t longest_known_title = 40;
  std::string letters = folded(without_unit(title));
  std::erase_if(letters, [](char letter) { return letter == '_' || letter == '-' || letter == '.'; });
  return letters.size() <= longest_known_title && std::regex_match(letters, std::regex(pattern));
}

// The title of a length of time may end in its unit.
PointColumns::Column find_length(Cells header, const char* pattern) {
  const auto found = std::ranges::find_if(
      header, [&](std::string_view title) { return is_titled(without_period_unit(title), pattern); });
  return found == header.end() ? PointColumns::Column() : found - header.begin();
}

constexpr const char* period_titles =
    "((report|poll|update|scan|publish|transmit|uplink)(ing)?|sampl(e|ing)|log(ging)?)?(period|interval)";
constexpr const char* slave_titles = "(modbus)?(slave(id|addr|address)?|unitid)";

}  // namespace

PointColumns::PointColumns(Cells header, bool has_links)
    : sensor(
          find_column(header, {"sensor", "sensor_name", "point", "point_name", "name", "sensor_id", "id"})),
      metric(find_column(header, {"metric", "measurement", "quantity", "type"})),
      relay(find_column(header, {"relay", "home_relay", "home"})),
      count(find_column(header, {"count"})),
      segment(find_column(header, {"segment", "bus"})),
      backup(find_column(header, {"backup", "backup_relay", "backups", "backup_relays"})),
      rate(find_column(header, {"mbps", "segment_mbps"})),
      unit(find_column(header, {"unit", "units"})),
      min(find_column(header, {"min", "minimum"})),
      max(find_column(header, {"max", "maximum"})),
      resolution(find_column(header, {"resolution", "step"})),
      error_codes(find_column(header, {"error_codes", "error_code"})),
      period(sensor && metric ? find_length(header, period_titles) : std::nullopt),
      hold(sensor && metric ? find_length(header, "hold(time|period|duration)?") : std::nullopt),
      sensor_unit(find_column(header, {"sensor_unit", "device_unit"})),
      scale(find_column(header, {"scale", "multiplier"})),
      offset(find_column(header, {"offset"})),
      bands(find_column(header, {"bands"})),
      kind(find_column(header, {"kind"})),
      per_sensor(find_column(header, {"per_sensor", "per-sensor", "persensor"})),
      modbus_register(find_column(header, {"modbus_register"})),
      site(find_column(header, {"site", "site_name", "building", "building_name"})),
      needs_relay(has_links) {}

std::string PointColumns::missing() const {
  if (!needs_relay) return missing_columns({{"sensor", sensor}, {"metric", metric}});
  return missing_columns({{"sensor", sensor}, {"metric", metric}, {"relay", relay}});
}

bool PointColumns::has(Column column) const {
  const std::array all{sensor, metric, relay, count,      segment,     backup,    rate,
                       unit,   min,    max,   resolution, error_codes, period,    sensor_unit,
                       scale,  offset, bands, hold,       kind,        per_sensor};
  return std::ranges::find(all, column) != all.end();
}

std::string tag_of_title(std::string_view title, Cells header) {
  const bool lacks_unit_id =
      find_column(header, {"modbus_register"}) && !find_column(header, {"modbus_unit_id"});
  return lacks_unit_id && is_titled(title, slave_titles) ? "modbus_unit_id" : folded(title);
}

std::string_view setting_resembling(std::string_view tag) {
  if (is_poll_setting(tag)) return "";
  const std::initializer_list<std::pair<const char*, std::string_view>> settings = {
      {".*(scale|scaling|factor|multiplier|divisor|divider).*|gain|slope|(ct|pt|vt)ratio", "scale"},
      {".*offset.*|bias|intercept|correction|calibration", "offset"},
      {"uom|.+units|(eng|engineering|raw|source|native)unit|unitofmeasure(ment)?", "unit"},
      {".*(period|interval|frequency|every|(poll|scan|sample|sampling|update|report)rate).*", "period"},
      {"h[oe]ld(s|for|value)?", "hold_s"},
      {slave_titles, "modbus_unit_id"},
      {"reg|register(addr|address|no|number)?|functioncode", "modbus_register"},
      {"datatype|registertype", "modbus_type"},
      {"(byte|word)(order|swap)|endian(ness)?", "modbus_order"}};
  for (const auto& [pattern, setting] : settings) {
    if (is_titled(tag, pattern)) return setting;
  }
  return "";
}

}  // namespace grove
