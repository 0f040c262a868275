#include "clients/send/columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "base/errors.h"
#include "clients/send/time_title.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/title.h"
#include "model/readings/named_unit.h"
#include "model/readings/quality.h"

namespace grove::send {
namespace {

using Column = std::optional<std::size_t>;
using Names = std::initializer_list<std::string_view>;

constexpr std::size_t max_title_bytes = 1024;
constexpr std::size_t max_describing_all = 16;

// Empty if it is about something in particular.
Meaning general_meaning(std::string_view name) {
  const Meaning meaning = read_key(name);
  return meaning.subject.empty() ? meaning : Meaning{};
}

// Gives each column of a header at most one role. An option comes before the usual titles.
class ColumnFinder {
 public:
  ColumnFinder(Cells row, const Preamble& preamble, const Campus& campus, SensorNames& sensors,
               const Dialect& dialect)
      : row_(row),
        preamble_(preamble),
        campus_(campus),
        sensors_(sensors),
        dialect_(dialect),
        taken_(row.size()) {}

  Columns find() {
    take_conditions();
    for (const std::string& title : dialect_.ignored_columns) take_named(title, "--ignore-column");
    const Column sensor = take_named(dialect_.sensor_column, "--sensor-column");
    const Column value = take_named(dialect_.value_column, "--value-column");
    const Column calibrated_unit = take(first_titled({calibrated_unit_title}));
    columns_.are_calibrated = calibrated_unit.has_value();
    const Column unit = calibrated_unit ? calibrated_unit : take_named(dialect_.unit_column, "--unit-column");
    const Column status = take_named(dialect_.status_column, "--status-column");
    find_moment();
    find_values(sensor, value);
    if (!missing_.empty()) return {.missing = fmt::format("{}", fmt::join(missing_, ", and "))};
    if (!conflict_.empty()) throw UserError(conflict_);
    if (columns_.timed) {
      find_zone();
      columns_.last_seen = take(first_time_of(Role::last_seen));
    }
    find_units_and_statuses(unit, status);
    find_units_above();
    columns_.titles = {row_.begin(), row_.end()};
    columns_.unused = free_columns();
    return std::move(columns_);
  }

 private:
  std::vector<std::size_t> free_columns() const {
    std::vector<std::size_t> columns;
    for (std::size_t column = 0; column < row_.size(); ++column) {
      if (!taken_[column] && !row_[column].empty()) columns.push_back(column);
    }
    return columns;
  }

  Column take(Column column) {
    if (column) taken_[*column] = true;
    return column;
  }

  template <class NameOf>
  Column first_named(Names names, NameOf name_of) {
    const std::vector<std::size_t> columns = free_columns();
    for (const std::string_view name : names) {
      const auto fits = [&](std::size_t column) { return name_of(row_[column]) == name; };
      const auto first = std::ranges::find_if(columns, fits);
      if (first == columns.end()) continue;
      if (const auto second = std::find_if(first + 1, columns.end(), fits); second != columns.end())
        note_conflict(
            *first, *second,
            fmt::format("are both {}; rename one, or give its whole title in an option", shown(name)));
      return *first;
    }
    return std::nullopt;
  }

  Column first_titled(Names names) {
    const Column whole =
        first_named(names, [](std::string_view title) { return folded(without_unit(title)); });
    return whole ? whole
                 : first_named(names, [](std::string_view title) { return folded(split_title(title).name); });
  }

  // Siemens writes <>Date.
  std::string time_name(std::size_t column) const {
    const std::string_view title = row_[column];
    return TimeTitle(title.substr(title.starts_with("<>") ? 2 : 0)).name;
  }

  // The lowest rank counts, and of one rank the shortest title: `time` before `device_time`.
  Column first_time_of(Role role) {
    Column best;
    std::pair<std::uint8_t, std::size_t> best_order;
    std::string conflict = conflict_;
    for (const std::size_t column : free_columns()) {
      const std::string name = time_name(column);
      const Meaning meaning = general_meaning(name);
      const std::pair order(meaning.rank, name.size());
      if (meaning.role != role || (best && order > best_order)) continue;
      if (best && order == best_order) {
        note_conflict(
            *best, column,
            fmt::format("are both {}; rename one, or give its whole title in an option", shown(name)));
        continue;
      }
      best = column;
      best_order = order;
      conflict_ = conflict;
    }
    return best;
  }

  // Two columns for a date and a time of day, or else one.
  std::vector<Column> usual_time_columns() {
    const Column time = first_time_of(Role::time);
    const int past_time_of_day = time ? read_key(time_name(*time)).rank - read_key("time").rank : 1;
    if (const Column date = past_time_of_day < 0 ? std::nullopt : first_time_of(Role::date))
      return {date, past_time_of_day == 0 ? time : std::nullopt};
    if (time) return {time};
    // Home Assistant's history has a row for each change, which makes this the row's own time.
    const Column changed = first_titled({"last_changed"});
    return {changed ? changed : first_time_of(Role::last_seen)};
  }

  void take_conditions() {
    for (const std::string& condition : dialect_.conditions) {
      const std::size_t equals = condition.find('=');
      if (equals == std::string::npos || equals == 0)
        throw UserError(
            fmt::format("--where takes COLUMN=TEXT, such as metric=temperature, not {}", shown(condition)));
      const Column column = take_named(condition.substr(0, equals), "--where");
      if (column) columns_.conditions.push_back({*column, condition.substr(equals + 1)});
    }
  }

  Column take_named(const std::string& title, std::string_view option) {
    if (title.empty() || title == Dialect::no_column) return std::nullopt;
    const std::string name = folded(title);
    Column column = first_named({name}, folded);
    if (!column) column = first_titled({name});
    if (!column) missing_.push_back(fmt::format("the column {} that {} names", shown(title), option));
    return take(column);
  }

  void note_conflict(std::size_t first, std::size_t second, std::string_view cause) {
    conflict_ = fmt::format("columns {} and {} of the header {}", first + 1, second + 1, cause);
  }

  void find_moment() {
    std::vector<Column> parts;
    parts.reserve(dialect_.time_columns.size());
    for (const std::string& title : dialect_.time_columns)
      parts.push_back(take_named(title, "--time-column"));
    if (parts.empty()) {
      if (const Column round = take(first_titled({"round"}))) {
        columns_.moment = *round;
        return;
      }
      parts = usual_time_columns();
    }
    parts.push_back(first_titled({"time_zone", "timezone", "tz", "utc_offset"}));
    const bool zone_apart = parts.back().has_value();
    std::erase(parts, std::nullopt);
    if (parts.size() == (zone_apart ? 1 : 0)) {
      if (dialect_.time_columns.empty())
        missing_.emplace_back(R"(a column "round" or "time" (or name it with --time-column))");
      return;
    }
    columns_.timed = true;
    columns_.moment = *take(parts[0]);
    for (const Column part : std::span(parts).subspan(1)) columns_.rest_of_time.push_back(*take(part));
  }

  void find_zone() {
    const auto look_in = [&](std::string_view remark, Remark kind = Remark::on_times) {
      if (!columns_.zone) columns_.zone = zone_stated_in(remark, kind, !dialect_.time_zone.empty());
    };
    look_in(TimeTitle(row_[columns_.moment]).remark);
    for (const std::size_t column : columns_.rest_of_time) look_in(TimeTitle(row_[column]).remark);
    if (dialect_.time_zone.empty())
      look_in(preamble_.stated({"time_zone", "timezone", "tz", "utc_offset", "gmt_offset"}), Remark::on_zone);
  }

  void find_values(Column sensor, Column value) {
    const bool named = sensor || value || !dialect_.sensor.empty();
    if (!sensor && dialect_.sensor.empty())
      sensor =
          first_titled({"sensor", "sensor_name", "sensor_id", "point", "point_name", "entity_id", "name"});
    if (!value) value = first_titled({"value", "reading", "_value", "state"});
    if (sensor && value) {
      columns_.sensor = take(sensor);
      add_values(*value, 0, unit_of_values(*value));
      return;
    }
    if (!named) find_sensor_columns();
    if (!columns_.values.empty()) return;
    const std::optional<SensorId> only = only_sensor(value);
    if (const auto rest = free_columns(); only && !value && rest.size() == 1) value = rest[0];
    if (only && value) {
      add_values(*value, *only, unit_of_values(*value));
    } else if (only || sensor) {
      if (dialect_.value_column.empty())
        missing_.emplace_back(R"(a column "value" (or name it with --value-column))");
    } else if (value) {
      missing_.emplace_back(
          R"(a column "sensor" (or name it with --sensor-column, or the file's one sensor with --sensor))");
    } else if (!named && dialect_.sensor_column.empty() && dialect_.value_column.empty()) {
      missing_.emplace_back(
          R"(columns named as the campus's sensors, or "sensor" and "value" (or name them with )"
          "--sensor-column and --value-column, or the file's one sensor with --sensor)");
    }
  }

  // For a column whose title is no sensor's name, so that any word of it may be the unit.
  std::string_view unit_of_values(std::size_t column) const {
    const std::string_view unit = split_title(row_[column]).unit;
    if (find_unit(unit) != nullptr || sensors_.find(row_[column])) return unit;
    const std::string_view within = unit_within(without_unit(row_[column]));
    return within.empty() || !unit.empty() ? unit : within;
  }

  std::optional<SensorId> only_sensor(Column value) {
    if (!dialect_.sensor.empty()) {
      if (const auto sensor = sensors_.find(dialect_.sensor)) return sensor;
      throw UserError(
          fmt::format("the campus has no sensor {}, which --sensor names", shown(dialect_.sensor)));
    }
    if (const auto titled = value ? sensor_titled(row_[*value]) : std::nullopt) return titled->sensor;
    // Niagara's first line is history:STATION/POINT.
    const std::string_view history = preamble_.stated({"history"});
    return history.empty() ? std::nullopt : sensors_.find(history.substr(history.rfind('/') + 1));
  }

  struct SensorTitle {
    SensorId sensor;
    std::string_view unit;
  };

  std::optional<SensorTitle> sensor_titled(std::string_view text) {
    if (const auto sensor = sensors_.find(text)) return SensorTitle{*sensor};
    const Title title = split_title(text);
    // HOBO's titles end in "LBL: NAME)", and Siemens explains each Point_N above the header.
    const std::size_t label = text.rfind("LBL: ");
    const std::string_view other_name = label == std::string_view::npos
                                            ? preamble_.stated({folded(title.name)})
                                            : text.substr(label + 5, text.size() - label - 6);
    if (const auto sensor = sensors_.find(other_name)) return SensorTitle{*sensor, title.unit};
    if (const auto sensor = sensors_.find(title.name);
        sensor && (title.unit_in_brackets || suits(title.unit, *sensor)))
      return SensorTitle{*sensor, title.unit};
    if (const auto sensor = sensors_.find(without_unit(text)))
      return SensorTitle{*sensor, title.unit_in_brackets ? title.unit : ""};
    return std::nullopt;
  }

  bool suits(std::string_view unit, SensorId sensor) const {
    return unit.empty() || is_convertible(unit, campus_.metric_of(sensor).unit);
  }

  void find_sensor_columns() {
    std::unordered_map<SensorId, std::size_t> column_of;
    for (const std::size_t column : free_columns()) {
      const auto title = sensor_titled(row_[column]);
      if (!title) continue;
      if (const auto [first, is_new] = column_of.emplace(title->sensor, column); !is_new) {
        note_conflict(first->second, column,
                      fmt::format("both name the sensor {}; pick one with --value-column",
                                  shown(campus_.sensors[title->sensor].name)));
      }
      add_values(column, title->sensor, title->unit);
    }
  }

  void add_values(std::size_t column, SensorId sensor, std::string_view unit) {
    if (!dialect_.unit.empty()) unit = dialect_.unit;
    columns_.values.push_back({*take(column), sensor, std::string(unit)});
  }

  // A title without the sensor or the value that it is about: "status" for "hall_status".
  std::string role_of(std::string_view title) {
    std::string name = folded(without_unit(title));
    if (const Meaning meaning = read_key(name);
        !columns_.sensor && !meaning.subject.empty() && sensors_.find(meaning.subject))
      return name.substr(meaning.subject.size() + 1);
    const std::size_t gap = name.find_last_of("_.:");
    if (gap == std::string::npos) return name;
    const std::string subject = name.substr(0, gap);
    std::string role = name.substr(gap + 1);
    const bool about_values = (!columns_.sensor && sensors_.find(subject)) ||
                              (columns_.values.size() == 1 &&
                               (subject == folded(split_title(row_[columns_.values[0].column]).name) ||
                                (columns_.sensor && general_meaning(role).role == Role::unit)));
    return about_values ? role : name;
  }

  // A title in camel case loses its words when it is folded.
  Meaning meaning_of(std::size_t column) {
    const Meaning as_written = general_meaning(without_unit(row_[column]));
    return as_written.role != Role::none ? as_written : general_meaning(role_of(row_[column]));
  }

  Micros unit_of_age(std::size_t column, const Meaning& meaning) const {
    const Title title = split_title(row_[column]);
    return age_unit_of(title.unit_in_brackets ? title.unit : "").value_or(meaning.age_unit_ms * millisecond);
  }

  void find_units_and_statuses(Column named_unit, Column named_status) {
    std::vector<std::size_t> units;
    std::vector<std::size_t> statuses;
    std::vector<std::size_t> ages;
    if (named_unit) units = {*named_unit};
    if (named_status) statuses = {*named_status};
    for (const std::size_t column : free_columns()) {
      const Role role = meaning_of(column).role;
      if (dialect_.unit_column.empty() && role == Role::unit) units.push_back(*take(column));
      if (dialect_.status_column.empty() && is_status(role)) statuses.push_back(*take(column));
      if (role == Role::age) ages.push_back(*take(column));
    }
    describe_values(units, [](Columns::Values& values, std::size_t column) { values.unit_column = column; });
    std::unordered_map<std::size_t, Meaning> meanings;
    for (const auto& columns : {statuses, ages}) {
      for (const std::size_t column : columns) meanings[column] = meaning_of(column);
    }
    describe_values(statuses, [&](Columns::Values& values, std::size_t column) {
      const Role role = meanings[column].role;
      const bool is_lenient = role == Role::state || role == Role::health;
      const bool user_says_more = column == named_status || !dialect_.good_statuses.empty();
      values.statuses.push_back(
          {column, !is_status(role) || (is_lenient && user_says_more) ? Role::status : role});
    });
    describe_values(ages, [&](Columns::Values& values, std::size_t column) {
      values.ages.push_back({column, unit_of_age(column, meanings[column])});
    });
    if (units.empty() && columns_.values.size() == 1 && dialect_.unit_column.empty() && dialect_.unit.empty())
      columns_.may_hold_units = free_columns();
  }

  void find_units_above() {
    const std::string_view for_all = preamble_.stated({"unit", "units", "engineering_units", "uom"});
    for (Columns::Values& values : columns_.values) {
      if (!values.unit.empty()) continue;
      const std::string_view remarked = preamble_.unit_remarked_on(row_[values.column]);
      if (columns_.sensor || suits(remarked, values.sensor)) values.unit = remarked;
      if (find_unit(for_all) != nullptr) values.unit = for_all;
    }
  }

  // "hall_status" is about that sensor, each of several "status" about the values to its left, and one about
  // all.
  void describe_values(const std::vector<std::size_t>& columns, const auto& describe) {
    std::unordered_map<std::string_view, std::size_t> title_counts;
    for (const std::size_t column : columns) ++title_counts[row_[column]];
    std::unordered_map<SensorId, Columns::Values*> of_sensor;
    std::vector<Columns::Values*> nearest_on_left(row_.size());  // With no column of no role between.
    for (Columns::Values& values : columns_.values)
      nearest_on_left[values.column] = of_sensor[values.sensor] = &values;
    for (std::size_t column = 1; column < row_.size(); ++column) {
      if (nearest_on_left[column] == nullptr && taken_[column])
        nearest_on_left[column] = nearest_on_left[column - 1];
    }
    std::size_t describing_all = 0;
    for (const std::size_t column : columns) {
      if (const std::optional<SensorId> owner = owner_of(column)) {
        if (of_sensor.contains(*owner)) describe(*of_sensor[*owner], column);
      } else if (title_counts[row_[column]] > 1) {
        if (nearest_on_left[column] != nullptr) describe(*nearest_on_left[column], column);
      } else if (++describing_all > max_describing_all) {
        throw UserError(
            fmt::format("more than {} columns of one kind describe every value", max_describing_all));
      } else {
        for (Columns::Values& values : columns_.values) describe(values, column);
      }
    }
  }

  std::optional<SensorId> owner_of(std::size_t column) {
    if (columns_.sensor) return std::nullopt;
    const std::string_view title = without_unit(row_[column]);
    const std::optional<SensorId> subject = sensors_.find(read_key(title).subject);
    return subject ? subject : sensors_.find(title.substr(0, title.find_last_of("_.: ")));
  }

  Cells row_;
  const Preamble& preamble_;
  const Campus& campus_;
  SensorNames& sensors_;
  const Dialect& dialect_;
  std::vector<bool> taken_;
  Columns columns_;
  std::vector<std::string> missing_;
  std::string conflict_;
};

bool is_reading(Cells row, SensorNames& sensors) {
  return row.size() == 3 && parse_decimal(row[0]) &&
         (sensors.find(row[1]) || (!parse_decimal(row[1]) && parse_decimal(row[2])));
}

}  // namespace

Columns find_columns(Cells row, const Preamble& preamble, const Campus& campus, SensorNames& sensors,
                     const Dialect& dialect) {
  if (std::ranges::any_of(row, [](std::string_view title) { return title.size() > max_title_bytes; }))
    return {.missing = fmt::format("titles of at most {} bytes", max_title_bytes)};
  // A header that was refused must not be passed over in favour of its rows.
  if (!preamble.has_cells() && dialect.time_columns.empty() && is_reading(row, sensors)) {
    return {.sensor = 1,
            .values = {{.column = 2, .unit = dialect.unit}},
            .titles = {"round", "sensor", "value"},
            .header_is_data = true};
  }
  return ColumnFinder(row, preamble, campus, sensors, dialect).find();
}

}  // namespace grove::send
