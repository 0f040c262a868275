#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/import/lists.h"
#include "admin/import/point_columns.h"
#include "admin/import/site_relays.h"
#include "admin/import/timing.h"
#include "base/errors.h"
#include "base/nearest_word.h"
#include "io/tabular/title.h"
#include "model/campus/bacnet_point.h"
#include "model/campus/limits.h"
#include "model/campus/modbus_point.h"
#include "model/campus/names.h"
#include "model/campus/numbering.h"
#include "model/campus/unit.h"

namespace grove {
namespace {

using Column = PointColumns::Column;

// What the rows of one metric or one segment say about it. One row is enough, and the others must agree.
template <class Value>
struct Stated {
  std::optional<Value> value;
  std::size_t row = 0;
};

struct MetricRows {
  std::string name;
  std::size_t first_row = 0;
  Stated<std::string> unit;  // Of its limits.
  Stated<std::string> first_unit;
  Stated<Decimal> min, max, resolution;
  Stated<std::vector<Decimal>> error_codes, bands;
  Stated<MetricKind> kind;
  Stated<bool> per_sensor;
};

struct SegmentRows {
  std::string name;
  std::size_t first_row = 0;
  Stated<std::string> home;
  Stated<std::vector<std::string>> backups;
  Stated<double> mbps;
  std::vector<CampusFile::SensorEntry> sensors;
  std::vector<std::size_t> rows;  // Of the sensors.
};

// Entries by folded name, in the order of their first rows.
template <class Rows>
struct Named {
  std::vector<Rows> entries;
  std::unordered_map<std::string, std::size_t> index;

  Rows& at(std::string_view name, std::size_t row) {
    const auto [found, is_new] = index.try_emplace(folded(name), entries.size());
    if (is_new) entries.push_back({.name = std::string(name), .first_row = row});
    return entries[found->second];
  }
};

// On one line, and with floor 3.0 as floor 3.
std::string tag_value(std::string_view cell) {
  if (cell.ends_with(".0") && parse_decimal(cell)) cell.remove_suffix(2);
  std::string value(cell);
  std::ranges::replace_if(value, [](unsigned char byte) { return byte < ' '; }, ' ');
  return std::string(trimmed(value));
}

// These are read with the file's decimal mark, and stored with a point.
bool holds_number(std::string_view tag) {
  return tag == "modbus_scale" || (is_poll_setting(tag) && tag.ends_with("_s"));
}

// Moves the tags that all of its sensors share up to the segment.
void hoist_tags(CampusFile::SegmentEntry& segment) {
  segment.tags = segment.sensors.front().tags;
  for (const auto& sensor : segment.sensors) {
    std::erase_if(segment.tags, [&](const auto& tag) {
      return !sensor.tags.contains(tag.first) || sensor.tags.at(tag.first) != tag.second;
    });
  }
  for (auto& sensor : segment.sensors) {
    for (const auto& [tag, value] : segment.tags) sensor.tags.erase(tag);
  }
}

class PointList {
 public:
  // `sites` is null if there is a list of links.
  PointList(const ImportOptions& options, const Spellings& nodes, SiteRelays* sites)
      : options_(options),
        nodes_(nodes),
        sites_(sites),
        table_(
            options.points_file, [sites](Cells row) { return PointColumns(row, sites == nullptr).missing(); },
            options.decimal_mark),
        columns_(table_.header(), sites == nullptr) {}

  void read(CampusFile& file, Listed& listed) {
    if (table_.rows() == 1) table_.fail(0, "there are no points below the header");
    if (table_.rows() - 1 > max_sensors)
      table_.fail(max_sensors + 1, fmt::format("the limit is {} sensors", max_sensors));
    for (const Column column : {columns_.min, columns_.max, columns_.resolution, columns_.period,
                                columns_.hold, columns_.rate, columns_.scale, columns_.offset})
      table_.study_numbers(column);
    if (columns_.kind && is_kind_a_tag()) {
      columns_.kind.reset();
      listed.notes.emplace_back(
          R"(the column "kind" has neither "additive" nor "counter", so it is only a tag)");
    }
    find_tags(file, listed);
    for (const auto& [name, tag] : tags_) {
      if (holds_number(name)) table_.study_numbers(tag.column);
    }
    for (row_ = 1; row_ < table_.rows(); ++row_) read_row();
    for (const MetricRows& metric : metrics_.entries) file.metrics.push_back(finish(metric));
    std::vector<Reporting> reporting;
    for (SegmentRows& segment : segments_.entries) {
      for (std::size_t index = 0; index < segment.rows.size(); ++index) {
        row_ = segment.rows[index];
        CampusFile::SensorEntry& sensor = segment.sensors[index];
        const CampusFile::MetricEntry& metric = file.metrics[metrics_.index.at(folded(sensor.metric))];
        read_calibration(sensor, metric, listed);
        reporting.push_back(read_reporting(sensor, metric));
      }
    }
    suit_timing(reporting, options_, file, listed);
    for (SegmentRows& segment : segments_.entries) file.segments.push_back(finish(segment));
    describe(listed);
    if (sites_ != nullptr) listed.notes.push_back(sites_->note(origin_of_relays()));
  }

 private:
  struct TagColumn {
    std::size_t column = 0;
    bool groups = false;
    Spellings values;
  };

  // Lists from before there were kinds of metrics may use the title for what sort of device each row is.
  bool is_kind_a_tag() const {
    if (std::ranges::any_of(options_.group_by,
                            [](const std::string& name) { return folded(name) == "kind"; }))
      return true;
    bool has_other_word = false;
    for (std::size_t row = 1; row < table_.rows(); ++row) {
      const std::string word = folded(table_.cell(row, columns_.kind).substr(0, max_text_bytes));
      for (const std::string_view known : {"additive", "counter"}) {
        if (edit_distance(word, known) <= 2) return false;
      }
      has_other_word |= !word.empty() && !metric_kind_named(word);
    }
    return has_other_word;
  }

  std::string origin_of_relays() const {
    const Column column = columns_.relay ? columns_.relay : columns_.site;
    if (!column) return R"(that all sensors are at one site, as the list has no column "site" or "building")";
    return fmt::format("a relay for each value of the column {}", shown(table_.cell(0, column)));
  }

  std::string read_home() {
    if (columns_.relay) return relay_named(required(*columns_.relay));
    return sites_->relay_of_site(columns_.site ? tag_value(required(*columns_.site)) : "site");
  }

  MetricKind read_kind(std::size_t column) const {
    const std::optional<MetricKind> kind = metric_kind_named(folded(cell(column)));
    if (!kind)
      table_.fail(row_,
                  fmt::format("the kind {} is none of additive, counter and plain", shown(cell(column))));
    return *kind;
  }

  bool read_flag(std::size_t column) const {
    const std::string word = folded(tag_value(cell(column)));
    // With the words that spreadsheets write for true and false in the commonest languages.
    static const std::set<std::string> yes{"yes", "y", "true", "1", "x", "wahr", "vrai", "verdadero", "waar"};
    static const std::set<std::string> no{"no", "n", "false", "0", "falsch", "faux", "falso", "onwaar"};
    if (!yes.contains(word) && !no.contains(word)) {
      table_.fail(row_, fmt::format("column {} must have yes or no, not {}", shown(table_.cell(0, column)),
                                    shown(cell(column))));
    }
    return yes.contains(word);
  }

  std::array<Column, 5> columns_in_metrics_unit() const {
    return {columns_.min, columns_.max, columns_.resolution, columns_.error_codes, columns_.bands};
  }

  void describe(Listed& listed) const {
    for (const auto& [field, column] : {std::pair{"metrics.unit", columns_.unit},
                                        {"metrics.error_codes", columns_.error_codes},
                                        {"metrics.bands", columns_.bands},
                                        {"metrics.kind", columns_.kind},
                                        {"metrics.per_sensor", columns_.per_sensor},
                                        {"segments.mbps", columns_.rate},
                                        {"sensors.count", columns_.count},
                                        {"sensors.hold_s", columns_.period},
                                        {"sensors.hold_s", columns_.hold},
                                        {"sensors.scale", columns_.scale},
                                        {"sensors.offset", columns_.offset},
                                        {"sensors.unit", columns_.sensor_unit},
                                        {"segments.relays", columns_.backup}}) {
      if (column) listed.fields.insert(field);
    }
    for (const Column column : columns_in_metrics_unit()) {
      if (find_unit(split_title(table_.cell(0, column)).unit) == nullptr) continue;
      listed.has_titled_unit = true;
      listed.has_titled_level |= column != columns_.resolution;
    }
    // An earlier release may have taken any column for a tag.
    for (const std::string_view title : table_.header()) listed.tags.insert(folded(title));
    for (const auto& [name, tag] : tags_) listed.tags.insert(name);
    if (columns_.modbus_register && (columns_.scale || columns_.offset)) {
      listed.notes.emplace_back(
          "a Modbus value is its register times any modbus_scale, then times the column scale, plus the "
          "column offset. An offset never moves the register");
    }
  }

  void find_tags(CampusFile& file, Listed& listed) {
    const std::vector<std::string_view> header = table_.header();
    for (std::size_t column = 0; column < table_.columns(); ++column) {
      const std::string_view title = table_.cell(0, column);
      if (title.empty() || columns_.has(column)) continue;
      const Column first = find_column(header, {folded(without_unit(title))});
      const std::string tag = tag_of_title(title, header);
      if ((first && columns_.has(first)) || !tags_.emplace(tag, TagColumn{column}).second) {
        table_.fail(0, fmt::format("the header has the column {} twice", shown(title)));
      }
      if (tag != folded(title)) {
        listed.notes.push_back(fmt::format("the column {} is read as {}", shown(title), tag));
      } else if (const std::string_view setting = setting_resembling(tag); !setting.empty()) {
        listed.notes.push_back(fmt::format(
            "the column {} is only a tag, and changes no reading. If it means {}, give it that title",
            shown(title), shown(setting)));
      }
    }
    for (const std::string& name : options_.group_by) {
      const auto tag = tags_.find(folded(name));
      if (tag == tags_.end())
        table_.fail(0, fmt::format("--group-by names {}, which is no column of tags here", shown(name)));
      tag->second.groups = true;
      file.group_by.push_back(tag->first);
    }
  }

  void read_row() {
    CampusFile::SensorEntry sensor{std::string(required(*columns_.sensor)), read_metric(), read_count(),
                                   read_tags()};
    const auto [first, is_new] = row_of_sensor_.emplace(normalized(sensor.name), row_);
    if (!is_new)
      table_.fail(row_, fmt::format("line {} already has the sensor {}", table_.line(first->second),
                                    shown(sensor.name)));
    const std::string home = read_home();
    SegmentRows& segment = segments_.at(
        cell(columns_.segment).empty() ? home + "-bus" : std::string(cell(columns_.segment)), row_);
    state(segment.home, columns_.relay ? columns_.relay : columns_.site, segment.name,
          [&](std::size_t) { return std::string(home); });
    if (!segment.home.value) segment.home.value = home;
    state(segment.mbps, columns_.rate, segment.name,
          [&](std::size_t column) { return read_mbps(table_, row_, column); });
    state(segment.backups, columns_.backup, segment.name, [&](std::size_t column) {
      std::vector<std::string> relays = split_list(cell(column), ",;|");
      for (std::string& relay : relays) relay = relay_named(relay);
      return relays;
    });
    segment.sensors.push_back(std::move(sensor));
    segment.rows.push_back(row_);
  }

  void read_calibration(CampusFile::SensorEntry& sensor, const CampusFile::MetricEntry& metric,
                        Listed& listed) {
    Calibration& calibration = sensor.calibration;
    const Column column = cell(columns_.sensor_unit).empty() ? columns_.unit : columns_.sensor_unit;
    if (const std::string_view unit = cell(column); !unit.empty()) {
      if (!is_convertible(unit, metric.unit)) {
        table_.fail(row_, fmt::format("the unit {} cannot be converted to {}, the unit of {}", shown(unit),
                                      shown(metric.unit), shown(metric.name)));
      }
      if (column == columns_.sensor_unit || !same_unit(unit, metric.unit)) calibration.unit = unit;
    }
    // The unit of the limits is not the sensor's, so for it the cell is blank.
    if (columns_.unit && !columns_.sensor_unit)
      listed.unit_cells.emplace(sensor.name, has_limits() ? "" : cell(columns_.unit));
    if (!cell(columns_.scale).empty()) calibration.scale = number_in(*columns_.scale);
    if (!cell(columns_.offset).empty()) calibration.offset = number_in(*columns_.offset);
    if (calibration.scale.units == 0) table_.fail(row_, "a scale of 0 would make every reading the same");
    const std::string& unit = calibration.unit.empty() ? metric.unit : calibration.unit;
    if (calibration.offset.units != 0) require_title_in(unit, *columns_.offset);
    if (calibration.scale != Calibration().scale) require_title_in(unit, *columns_.scale);
  }

  void require_title_in(std::string_view unit, std::size_t column) const {
    const std::string_view stated = split_title(table_.cell(0, column)).unit;
    if (find_unit(stated) == nullptr || same_unit(stated, unit)) return;
    table_.fail(row_, fmt::format("this sensor's values are in {}, but the column {} has another unit",
                                  shown(unit), shown(table_.cell(0, column))));
  }

  Reporting read_reporting(CampusFile::SensorEntry& sensor, const CampusFile::MetricEntry& metric) {
    Reporting reporting{.sensor = &sensor, .period = options_.period, .unit = metric.unit};
    reporting.is_counter = columns_.kind ? metric.kind == MetricKind::counter
                                         : options_.earlier_counters.contains(folded(metric.name));
    // A list without units leaves those of the campus file.
    if (const auto earlier = options_.earlier_units.find(folded(metric.name));
        metric.unit.empty() && !columns_.unit && earlier != options_.earlier_units.end())
      reporting.unit = earlier->second;
    if (const std::optional<ModbusPoint> point = modbus_point_of(sensor.tags)) {
      reporting.period = point->period;
      reporting.is_polled = reporting.is_read_from_device = true;
    } else if (const std::optional<bacnet::Point> object = bacnet::point_of(sensor.tags)) {
      reporting.period = object->period;
      reporting.is_polled = !object->subscribes;
      reporting.is_read_from_device = true;
    }
    if (!cell(columns_.period).empty()) {
      reporting.period = read_period(table_, row_, *columns_.period);
      reporting.is_polled = false;
    }
    if (!cell(columns_.hold).empty()) reporting.hold = read_period(table_, row_, *columns_.hold);
    return reporting;
  }

  Decimal number_in(std::size_t column) { return table_.number(row_, column, cell(column)); }

  bool has_limits() const {
    return !cell(columns_.min).empty() || !cell(columns_.max).empty() || !cell(columns_.resolution).empty();
  }

  std::string read_metric() {
    MetricRows& metric = metrics_.at(required(*columns_.metric), row_);
    const auto number = std::bind_front(&PointList::number_in, this);
    const auto unit = [&](std::size_t column) {
      const auto& earlier = metric.unit.value;
      return earlier && same_unit(*earlier, cell(column)) ? *earlier : std::string(cell(column));
    };
    if (has_limits()) state(metric.unit, columns_.unit, metric.name, unit);
    if (!metric.first_unit.value) state(metric.first_unit, columns_.unit, metric.name, unit);
    state(metric.min, columns_.min, metric.name, number);
    state(metric.max, columns_.max, metric.name, number);
    state(metric.resolution, columns_.resolution, metric.name, number);
    state(metric.error_codes, columns_.error_codes, metric.name,
          std::bind_front(&PointList::read_numbers, this, "error codes"));
    state(metric.bands, columns_.bands, metric.name,
          std::bind_front(&PointList::read_numbers, this, "bands"));
    state(metric.kind, columns_.kind, metric.name, std::bind_front(&PointList::read_kind, this));
    state(metric.per_sensor, columns_.per_sensor, metric.name, std::bind_front(&PointList::read_flag, this));
    return metric.name;
  }

  std::vector<Decimal> read_numbers(std::string_view what, std::size_t column) {
    std::vector<Decimal> codes;
    for (std::string_view code : split_list(cell(column), " ;|")) {
      if (code.ends_with(',')) code.remove_suffix(1);
      const std::size_t comma = code.find(',');
      const bool may_be_two =
          comma != std::string_view::npos && (code.size() - comma > 3 || !has_decimal_comma());
      const bool may_be_thousands =
          !codes.empty() && code.size() == 3 && code[0] == '0' && absl::ascii_isdigit(code[1]);
      if (may_be_two || may_be_thousands) {
        table_.fail(row_, fmt::format("the {} {} can be read in two ways: put spaces between numbers "
                                      "and none within one, or give --decimal-mark",
                                      what, shown(cell(column))));
      }
      codes.push_back(table_.number(row_, column, code));
    }
    return codes;
  }

  bool has_decimal_comma() const {
    if (options_.decimal_mark) return options_.decimal_mark == ',';
    for (std::size_t row = 1; row < table_.rows(); ++row) {
      if (table_.cell(row, columns_.resolution).find(',') != std::string_view::npos) return true;
    }
    return false;
  }

  std::optional<std::uint32_t> read_count() {
    if (cell(columns_.count).empty()) return std::nullopt;
    const Decimal count = table_.number(row_, *columns_.count, cell(columns_.count));
    if (count.scale != 0 || count.units < 1 || count.units > Int128{max_sensors}) {
      table_.fail(row_, fmt::format("the count {} is not a whole number from 1 to {}",
                                    shown(cell(columns_.count)), max_sensors));
    }
    // A list with counts gives 1 for a single sensor, whose name then stays as it is.
    return count.units == 1 ? std::nullopt : std::optional(static_cast<std::uint32_t>(count.units));
  }

  Tags read_tags() {
    Tags tags;
    for (auto& [name, tag] : tags_) {
      std::string value = tag_value(tag.groups ? required(tag.column) : cell(tag.column));
      if (value.empty()) continue;
      if (holds_number(name)) {
        const std::string number = value.substr(0, value.find(' '));
        value.replace(0, number.size(), to_string(table_.number(row_, tag.column, number)));
      }
      // Case tells units apart, as in mW and MW.
      tags.emplace(name, holds_number(name) ? value : tag.values.add(value));
    }
    try {
      modbus_point_of(tags);
      bacnet::point_of(tags);
    } catch (const UserError& error) {
      table_.fail(row_, error.what());
    }
    return tags;
  }

  template <class Value, class Read>
  void state(Stated<Value>& stated, Column column, std::string_view owner, Read read) {
    if (cell(column).empty()) return;
    Value value = read(*column);
    if (!stated.value) {
      stated = {std::move(value), row_};
    } else if (stated.value != value) {
      table_.fail(row_, fmt::format("{} of {} is {} here, but {} on line {}", shown(table_.cell(0, column)),
                                    shown(owner), shown(cell(column)), shown(table_.cell(stated.row, column)),
                                    table_.line(stated.row)));
    }
  }

  // From its rows or from a title such as "min (°F)". Limits are not converted, since few would stay exact.
  std::string unit_of(const MetricRows& metric) const {
    std::string unit = metric.unit.value.value_or("");
    for (const Column column : columns_in_metrics_unit()) {
      const std::string_view stated = split_title(table_.cell(0, column)).unit;
      if (find_unit(stated) == nullptr) continue;
      if (unit.empty()) unit = stated;
      if (!same_unit(unit, stated)) {
        table_.fail(metric.first_row,
                    fmt::format("metric {} is in {}, but the column {} has another unit", shown(metric.name),
                                shown(unit), shown(table_.cell(0, column))));
      }
    }
    if (!unit.empty() || !metric.first_unit.value) return unit;
    for (std::size_t row = metric.first_unit.row; row < table_.rows(); ++row) {
      const std::string_view other = table_.cell(row, columns_.unit);
      if (other.empty() || same_unit(other, *metric.first_unit.value)) continue;
      if (folded(table_.cell(row, columns_.metric)) != folded(metric.name)) continue;
      table_.fail(row, fmt::format("metric {} has several units, so the row with its limits must give theirs",
                                   shown(metric.name)));
    }
    return *metric.first_unit.value;
  }

  CampusFile::MetricEntry finish(const MetricRows& metric) const {
    const std::vector<Decimal> bands = metric.bands.value.value_or(std::vector<Decimal>{});
    try {
      if (!metric.min.value || !metric.max.value || !metric.resolution.value) {
        throw UserError(R"(one of its rows must fill the columns "min", "max" and "resolution")");
      }
      const std::uint64_t steps = count_steps(*metric.min.value, *metric.max.value, *metric.resolution.value);
      band_edges_of(bands, *metric.min.value, *metric.resolution.value, steps);
    } catch (const UserError& error) {
      table_.fail(metric.first_row, fmt::format("metric {}: {}", shown(metric.name), error.what()));
    }
    return {metric.name,
            unit_of(metric),
            *metric.min.value,
            *metric.max.value,
            *metric.resolution.value,
            metric.error_codes.value.value_or(std::vector<Decimal>{}),
            std::nullopt,
            false,
            bands,
            metric.kind.value.value_or(MetricKind::plain),
            metric.per_sensor.value.value_or(false)};
  }

  CampusFile::SegmentEntry finish(SegmentRows& rows) const {
    CampusFile::SegmentEntry segment{rows.name,
                                     rows.backups.value.value_or(std::vector<std::string>{}),
                                     rows.mbps.value.value_or(options_.segment_mbps),
                                     {},
                                     std::move(rows.sensors)};
    segment.relays.insert(segment.relays.begin(), *rows.home.value);
    hoist_tags(segment);
    return segment;
  }

  std::string_view cell(Column column) const { return table_.cell(row_, column); }

  std::string_view required(std::size_t column) const {
    if (cell(column).empty())
      table_.fail(row_, fmt::format("column {} is empty", shown(table_.cell(0, column))));
    return cell(column);
  }

  const std::string& relay_named(std::string_view name) const {
    if (sites_ != nullptr) return sites_->relay_named(name);
    const std::string* relay = nodes_.find(name);
    if (relay == nullptr)
      table_.fail(row_, fmt::format("the relay {} has no link in {}", shown(name), options_.links_file));
    return *relay;
  }

  const ImportOptions& options_;
  const Spellings& nodes_;
  SiteRelays* sites_;
  Table table_;
  PointColumns columns_;
  std::size_t row_ = 0;
  std::map<std::string, TagColumn> tags_;
  std::unordered_map<std::string, std::size_t> row_of_sensor_;
  Named<MetricRows> metrics_;
  Named<SegmentRows> segments_;
};

}  // namespace

std::vector<std::string> split_list(std::string_view text, const char* separators) {
  std::vector<std::string> items =
      absl::StrSplit(std::string(text), absl::ByAnyChar(separators), absl::SkipWhitespace());
  for (std::string& item : items) item = std::string(trimmed(item));
  return items;
}

void read_point_list(const ImportOptions& options, Spellings& nodes, CampusFile& file, Listed& listed) {
  std::optional<SiteRelays> sites;
  if (options.links_file.empty()) sites.emplace(options, file, nodes);
  PointList(options, nodes, sites ? &*sites : nullptr).read(file, listed);
}

}  // namespace grove
