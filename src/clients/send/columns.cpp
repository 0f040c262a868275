#include "clients/send/columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "base/errors.h"
#include "clients/send/time_title.h"
#include "clients/send/unknown_columns.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/title.h"
#include "model/readings/named_unit.h"
#include "model/readings/quality.h"
#include "model/readings/recall.h"

namespace grove::send {
namespace {

using Column = std::optional<std::size_t>;
using Names = std::initializer_list<std::string_view>;

constexpr std::size_t max_title_bytes = 1024;
constexpr std::size_t max_describing_all = 16;
constexpr std::size_t max_role_bytes = 32;
constexpr std::size_t max_unknown_units = 16;
constexpr std::size_t max_factors = 1000;
constexpr std::string_view title_gaps = " _.:-([";

// Programs make repeated titles differ: "Unit.1" in R and pandas, "Unit...3" in readr, "Unit_1" in others.
std::string_view without_copy_number(std::string_view title) {
  const std::size_t digits = title.find_last_not_of("0123456789") + 1;
  if (digits == 0 || digits == title.size() || title.find_first_of("._", digits - 1) != digits - 1)
    return title;
  return title.substr(0, title.find_last_not_of("._", digits - 1) + 1);
}

// Empty if it is about something in particular.
Meaning general_meaning(std::string_view name) {
  const Meaning meaning = read_key(name);
  return meaning.subject.empty() ? meaning : Meaning{};
}

bool is_known_word(std::string_view word) {
  return absl::ascii_isdigit(word[0]) || is_harmless_word(word) || as_subject(word).empty() ||
         general_meaning(word).role != Role::none || (word.size() > 1 && find_unit(word) != nullptr);
}

void mention(std::vector<std::string>& units, std::string_view unit) {
  const Unit* const known = find_unit(unit);
  const auto is_same = [&](const std::string& other) { return recall<find_unit>(other) == known; };
  if (known == nullptr ? units.size() < max_unknown_units : std::ranges::none_of(units, is_same))
    units.emplace_back(unit);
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
    for (const std::string& title : dialect_.ignored_columns) {
      if (const Column column = take_named(title, "--ignore-column")) ignored_.push_back(*column);
    }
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
      find_date_format();
      columns_.last_seen = take(first_time_of(Role::last_seen));
    }
    find_factors();
    find_units_and_statuses(unit, status);
    find_units_above();
    find_mentions();
    if (dialect_.status_column.empty()) preamble_.require_no_bad_status();
    find_strays();
    if (!columns_.sensor && (dialect_.time_columns.empty() || columns_.values.size() > 1)) find_other_times();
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
      // The rounds of undelivered readings may be those of a collector that had another origin.
      const Column round = take(first_titled({"round"}));
      if (round && !(columns_.are_calibrated && first_titled({"time"}))) {
        columns_.moment = *round;
        return;
      }
      parts = usual_time_columns();
    }
    parts.push_back(first_titled({"time_zone", "timezone", "tz", "utc_offset"}));
    zone_column_ = parts.back();
    std::erase(parts, std::nullopt);
    if (parts.size() == (zone_column_ ? 1 : 0)) {
      if (dialect_.time_columns.empty())
        missing_.emplace_back(R"(a column "round" or "time" (or name it with --time-column))");
      return;
    }
    columns_.timed = true;
    if (const std::size_t count = parts.size() - (zone_column_ ? 1 : 0); count > 1)
      columns_.time_of_day = parts[count - 1];
    columns_.moment = *take(parts[0]);
    for (const Column part : std::span(parts).subspan(1)) columns_.rest_of_time.push_back(*take(part));
  }

  void find_zone() {
    const auto look_in = [&](std::string_view remark, Remark kind = Remark::on_times) {
      if (columns_.zone) return;
      columns_.zone = zone_stated_in(remark, kind, !dialect_.time_zone.empty(), columns_.may_name_zone);
    };
    std::vector<std::size_t> parts = columns_.rest_of_time;
    parts.insert(parts.begin(), columns_.moment);
    for (const std::size_t column : parts) look_in(TimeTitle(row_[column]).remark);
    const std::string name(TimeTitle(row_[columns_.moment]).before_remark);
    const bool name_hints = speaks_of_another_zone(name, std::nullopt);
    const std::string lower = folded(name);
    if (!name_hints && (absl::StrContains(lower, "utc") || absl::StrContains(lower, "gmt"))) look_in("UTC");
    columns_.title_states_zone = columns_.zone.has_value();
    if (!dialect_.time_zone.empty() || columns_.zone) return;
    find_zone_above();
    if (name_hints && !columns_.zone) columns_.may_name_zone = name;
    // For a row in which it is blank.
    if (zone_column_ && !columns_.zone) columns_.may_name_zone = row_[*zone_column_];
    for (const std::size_t column : free_columns()) {
      const Role role = general_meaning(time_name(column)).role;
      const bool is_other_time = role == Role::time || role == Role::date || role == Role::last_seen;
      if (!is_other_time && speaks_of_another_zone(row_[column], columns_.zone))
        columns_.may_name_zone = row_[column];
    }
  }

  void find_date_format() {
    columns_.date_format = date_format_in(row_[columns_.moment]);
    for (const Preamble::Line& line : preamble_.lines()) {
      const auto format = columns_.date_format ? std::nullopt : date_format_above_header(line.text);
      if (format && speaks_only_of_dates(line.text)) {
        columns_.date_format = format;
      } else if (format) {
        columns_.doubtful_date_formats.emplace_back(*format, line.text);
      }
    }
  }

  // Every line that speaks of zones must name the one that is used.
  void find_zone_above() {
    std::vector<std::pair<std::string_view, std::string_view>> unused;  // Parts of lines, and those lines.
    for (const Preamble::Line& line : preamble_.lines()) {
      const std::optional<absl::TimeZone> zone = zone_stated_in(
          line.zone, line.has_zone_key ? Remark::on_zone : Remark::on_times, false, columns_.may_name_zone);
      unused.emplace_back(zone ? line.beside_zone : line.text, line.text);
      if (!columns_.zone) columns_.zone = zone;
      if (zone && zone != columns_.zone) columns_.may_name_zone = line.text;
    }
    for (const auto& [part, line] : unused) {
      if (speaks_of_another_zone(part, columns_.zone)) columns_.may_name_zone = line;
    }
    const auto foreign = std::ranges::find_if(preamble_.lines(), is_in_another_language);
    if (!columns_.zone && foreign != preamble_.lines().end()) columns_.may_name_zone = foreign->text;
  }

  void find_values(Column sensor, Column value) {
    const bool named = sensor || value || !dialect_.sensor.empty();
    if (!sensor && dialect_.sensor.empty())
      sensor =
          first_titled({"sensor", "sensor_name", "sensor_id", "point", "point_name", "entity_id", "name"});
    if (!value)
      value = first_titled(
          {"value", "reading", "_value", "val", "curval", "present_value", "presentvalue", "state"});
    if (sensor && value) {
      columns_.sensor = take(sensor);
      add_values(*value, 0, unit_of_values(*value));
      return;
    }
    if (!named) find_sensor_columns();
    if (!columns_.values.empty()) return;
    const std::optional<SensorId> only = only_sensor(value);
    if (only && !value) value = column_of(*only);
    if (only && value) {
      columns_.sensor_is_given = !dialect_.sensor.empty();
      if (dialect_.value_column.empty()) require_no_other_sensor(*only, *value);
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

  // The one that is titled for it, or the only one that is left.
  Column column_of(SensorId sensor) {
    std::vector<std::size_t> rest = free_columns();
    if (rest.size() > 1) {
      std::erase_if(rest, [&](std::size_t column) {
        const auto titled = sensor_titled(row_[column]);
        return !titled || titled->sensor != sensor;
      });
    }
    return rest.size() == 1 ? Column(rest[0]) : std::nullopt;
  }

  void require_no_other_sensor(SensorId sensor, std::size_t column) {
    const auto titled = sensor_titled(row_[column]);
    const std::optional<SensorId> own = titled ? titled->sensor : sensor_of_history();
    if (!own || own == sensor) return;
    conflict_ = fmt::format(
        "the column {0} is that of the sensor {1}, but --sensor names {2}; leave out --sensor, or give "
        "--value-column {0}",
        shown(row_[column]), shown(campus_.sensors[*own].name), shown(dialect_.sensor));
  }

  // For a column whose title is no sensor's name, so that any word of it may be the unit.
  // What is doubtful is left to the rule for names.
  std::string_view unit_of_values(std::size_t column) const {
    const Title title = split_title(row_[column]);
    if (title.unit_is_doubtful) return sensors_.find(title.name) ? title.unit : "";
    if (!title.unit.empty() || sensors_.find(row_[column])) return title.unit;
    const std::string_view head = without_unit(row_[column]);
    const std::string_view within = unit_within(head);
    const NamedUnit named = unit_for(find_unit(within), units_in_name(head));
    return named.unit == nullptr || named.is_sure() ? within : "";
  }

  std::optional<SensorId> only_sensor(Column value) {
    if (!dialect_.sensor.empty()) {
      if (const auto sensor = sensors_.find(dialect_.sensor)) return sensor;
      throw UserError(
          fmt::format("the campus has no sensor {}, which --sensor names", shown(dialect_.sensor)));
    }
    if (const auto titled = value ? sensor_titled(row_[*value]) : std::nullopt) return titled->sensor;
    return sensor_of_history();
  }

  // Niagara's first line is history:STATION/POINT.
  std::optional<SensorId> sensor_of_history() {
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
    // What is in the brackets is a remark, as in "pump W (avg)".
    const Title head = split_title(without_unit(text));
    if (const auto sensor = sensors_.find(head.name);
        sensor && find_unit(title.unit) == nullptr && suits(head.unit, *sensor))
      return SensorTitle{*sensor, head.unit};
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

  // Excel calls a second "Unit" "Unit2". But "Q1" and "Q2" are no copies.
  std::string_view original_of(std::string_view title) const {
    const std::string_view stem = title.substr(0, title.find_last_not_of("0123456789 ") + 1);
    return plain_titles_.contains(folded(stem)) ? stem : without_copy_number(title);
  }

  // A title in camel case loses its words when it is folded.
  Meaning meaning_of(std::size_t column) {
    if (const auto split = with_sensor_last(row_[column])) return general_meaning(split->first);
    const std::string_view title = without_unit(row_[column]);
    if (title.size() == 1) {
      const Role role = role_of_letter(
          title, [&](std::string_view other) { return plain_titles_.contains(std::string(other)); });
      if (is_status(role)) return {role};
    }
    const bool is_copy = titles_[folded(original_of(title))] > 1;
    const Meaning as_written = general_meaning(is_copy ? original_of(title) : title);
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
    for (const std::string_view title : row_) plain_titles_.insert(folded(without_unit(title)));
    for (const std::string_view title : row_) ++titles_[folded(original_of(without_unit(title)))];
    if (named_unit) units = {*named_unit};
    if (named_status) statuses = {*named_status};
    for (const std::size_t column : free_columns()) {
      const Role role = meaning_of(column).role;
      if (dialect_.unit_column.empty() && role == Role::unit && !may_be_unit_of_other_column(column))
        units.push_back(*take(column));
      if (dialect_.status_column.empty() && is_status(role) && role != Role::remark)
        statuses.push_back(*take(column));
      if (role == Role::age) ages.push_back(*take(column));
    }
    for (const auto& columns : {free_columns(), ignored_}) {
      for (const std::size_t column : columns) left_out_.insert(folded(without_unit(row_[column])));
    }
    describe_values(units, true,
                    [](Columns::Values& values, std::size_t column) { values.unit_column = column; });
    std::unordered_map<std::size_t, Meaning> meanings;
    for (const auto& columns : {statuses, ages}) {
      for (const std::size_t column : columns) meanings[column] = meaning_of(column);
    }
    describe_values(statuses, false, [&](Columns::Values& values, std::size_t column) {
      const Role role = meanings[column].role;
      const bool is_lenient = is_free_text(role) || role == Role::health;
      const bool user_says_more = column == named_status || !dialect_.good_statuses.empty();
      values.statuses.push_back(
          {column, !is_status(role) || (is_lenient && user_says_more) ? Role::status : role});
    });
    describe_values(ages, false, [&](Columns::Values& values, std::size_t column) {
      values.ages.push_back({column, unit_of_age(column, meanings[column])});
    });
    if (!units.empty() || columns_.values.size() > 1 || !dialect_.unit_column.empty() ||
        !dialect_.unit.empty())
      return;
    columns_.may_hold_units = free_columns();
    std::erase_if(columns_.may_hold_units, [&](std::size_t column) { return names_other_column(column); });
  }

  // In a row for each reading: "setpoint_unit" beside "setpoint", but not "metric_unit" beside "metric".
  bool may_be_unit_of_other_column(std::size_t column) const {
    const std::string subject = folded(read_key(without_unit(row_[column])).subject);
    return columns_.sensor && !subject.empty() && plain_titles_.contains(subject) &&
           general_meaning(subject).role != Role::quantity &&
           subject != folded(without_unit(row_[columns_.values[0].column]));
  }

  // Whether some of the title's words, but not all, pass the test.
  bool has_part(std::size_t column, const auto& test) const {
    const std::vector<std::string_view> words = words_of_key(row_[column]);
    for (std::size_t first = 0; first < words.size(); ++first) {
      for (std::size_t last = first; last < words.size() - (first == 0 ? 1 : 0); ++last) {
        if (test(std::string_view(words[first].begin(), words[last].end()))) return true;
      }
    }
    return false;
  }

  // "attic_unit", where attic is a column that is left out.
  bool names_other_column(std::size_t column) const {
    return has_part(column, [&](std::string_view part) {
      const std::string title = folded(part);
      return left_out_.contains(title) && title != folded(without_unit(row_[column])) &&
             !as_subject(title).empty() && general_meaning(title).role == Role::none;
    });
  }

  // Unlike "air quality" and "WeekStatus", which are about something else.
  bool may_be_about_values(std::size_t column) {
    const std::string_view title = row_[column];
    const auto says_nothing = [](std::string_view word) {
      return word.size() == 1 || absl::ascii_isdigit(word[0]) || as_subject(word).empty() ||
             general_meaning(word).role != Role::none;
    };
    const auto names_values = [&](std::string_view part) { return titles_of_values_.contains(folded(part)); };
    const auto is_measured = [&](const Metric& metric) {
      const Unit* const unit = recall<find_unit>(metric.unit);
      return (unit != nullptr || names_any_quantity(metric.name)) &&
             !names_another_quantity(title, metric.name, unit);
    };
    return std::ranges::all_of(words_of_key(title), says_nothing) || has_part(column, names_values) ||
           (names_any_quantity(title) && std::ranges::any_of(campus_.metrics, is_measured));
  }

  void find_strays() {
    for (const std::string_view title : row_) {
      const Title parts = split_title(title);
      if (parts.unit_in_brackets && general_meaning(parts.name).role != Role::none)
        described_.insert(folded(parts.unit));
      if (const Meaning meaning = read_key(title); meaning.role == Role::unit || is_status(meaning.role))
        described_.insert(folded(meaning.subject));
    }
    for (const Columns::Values& values : columns_.values) {
      titles_of_values_.insert(folded(split_title(row_[values.column]).name));
      if (!columns_.sensor) titles_of_values_.insert(folded(campus_.sensors[values.sensor].name));
    }
    for (std::size_t column = 0; column < row_.size(); ++column) {
      if (taken_[column] || (!columns_.sensor && names_other_column(column))) continue;
      const std::vector<std::string_view> words = words_of_key(row_[column]);
      // Programs make up these titles for columns that have none.
      const bool is_untitled = words.empty() || is_among({"unnamed", "column"}, words[0]);
      Columns::Stray stray{column, dialect_.unit_column.empty(), is_untitled};
      if (is_untitled) stray.status = Role::state;
      if (const Role role = role_in_other_language(row_[column]); is_status(role)) stray.status = role;
      for (const std::string_view word : words) {
        const Role role = general_meaning(word).role;
        stray.may_hold_letters_for_units |= role == Role::unit ||
                                            role_in_other_language(word) == Role::unit ||
                                            is_among({"scale", "eu"}, word);
        if (!is_status(role) || names_other_column(column)) continue;
        if (may_be_about_values(column)) {
          stray.status = role;
        } else if (!names_any_quantity(row_[column]) && !is_among({"air", "water"}, words[0])) {
          // "Logger status" or "fan status": only a bad word counts.
          stray.status = Role::state;
        }
      }
      const std::string_view unit = unit_within(row_[column]);
      const std::string before(row_[column].substr(0, unit.empty() ? 0 : unit.data() - row_[column].data()));
      if (unit.size() > 1 && (words_of_key(before).empty() || before.ends_with("in ")))
        stray.unit_in_title = find_unit(unit);
      if (!dialect_.status_column.empty()) stray.status.reset();
      // A first column with no title numbers the rows.
      stray.is_unknown =
          may_have_other_statuses() && (is_untitled ? column > 0 : !is_understood(row_[column]));
      stray.may_hold_remarks = may_have_other_statuses() && !stray.is_unknown &&
                               !is_label_key(row_[column]) && !names_any_quantity(row_[column]) &&
                               !names_other_column(column) && unit.empty() &&
                               !described_.contains(folded(row_[column]));
      columns_.strays.push_back(stray);
    }
  }

  void find_factors() {
    for (const std::size_t column : free_columns()) {
      if (is_factor(read_factor_key(row_[column]).role)) columns_.factors.push_back(column);
    }
    if (columns_.factors.size() > max_factors)
      throw UserError(fmt::format("more than {} columns hold factors", max_factors));
  }

  // Trends that are exported side by side each have a column of times, before or after their values.
  void find_other_times() {
    std::vector<std::size_t> parts = columns_.rest_of_time;
    parts.push_back(columns_.moment);
    const std::size_t first = columns_.values.front().column;
    const std::size_t last = columns_.values.back().column;
    for (const Columns::Stray& stray : columns_.strays) {
      const std::size_t column = stray.column;
      const auto is_copied = [&](std::size_t part) {
        return folded(original_of(row_[column])) == folded(original_of(row_[part]));
      };
      const bool alternates = columns_.moment < first
                                  ? first < column && column < last
                                  : columns_.moment < last && (last < column || column < first);
      if (std::ranges::any_of(parts, is_copied)) {
        columns_.copies_of_moment.push_back(column);
      } else if (columns_.timed && (alternates || has_part(column, [&](std::string_view part) {
                                      return titles_of_values_.contains(folded(part));
                                    }))) {
        columns_.may_hold_own_times.push_back(column);
      }
    }
  }

  // A column that an option names may be of only one of several values.
  bool may_have_other_statuses() const {
    return !columns_.are_calibrated && dialect_.status_column != Dialect::no_column &&
           (dialect_.status_column.empty() || columns_.values.size() > 1);
  }

  bool is_understood(std::string_view title) const {
    const Title parts = split_title(title);
    if (parts.unit_in_brackets && find_unit(parts.unit) != nullptr) return true;
    // HOBOware logs events such as "Stopped" in columns of their own.
    if (general_meaning(title).role != Role::none || title.find("(LGR S/N:") != title.npos) return true;
    if (described_.contains(folded(title)) || is_factor(read_factor_key(title).role)) return true;
    return std::ranges::all_of(words_of_key(title), is_known_word);
  }

  // A line that starts with a column's title is about that column, and any other may be about all.
  void find_mentions() {
    std::unordered_map<std::string, Columns::Values*> titled;
    for (Columns::Values& values : columns_.values) titled[folded(row_[values.column])] = &values;
    for (std::size_t number = 0; number < preamble_.lines().size(); ++number) {
      const Preamble::Line& line = preamble_.lines()[number];
      const auto own = titled.find(line.key);
      const bool explains_other_column = own == titled.end() && !columns_.sensor &&
                                         left_out_.contains(line.key) && !as_subject(line.key).empty();
      if (lines_by_column_.contains(number) || explains_other_column) continue;
      for (const std::string& unit : units_mentioned_in(line))
        mention(own == titled.end() ? columns_.units_mentioned : own->second->units_mentioned, unit);
    }
    for (std::size_t column = 0; column < row_.size(); ++column) {
      const std::string_view title = row_[column];
      const bool is_about_all =
          column == columns_.moment ||
          general_meaning(title.substr(0, title.find_first_of(":=(["))).role == Role::unit;
      const std::string_view unit = is_about_all ? unit_within(title) : "";
      if (!unit.empty() && !with_sensor_last(title)) mention(columns_.units_mentioned, unit);
    }
  }

  void find_units_above() {
    for (const Preamble::UnitLine& line : preamble_.unit_lines()) {
      const std::optional<std::string_view> for_all = unit_for_all(line);
      const bool is_by_column = !for_all && has_cell_for_each_column(line);
      if (is_by_column) lines_by_column_.insert(line.line);
      for (Columns::Values& values : columns_.values) {
        if (!values.unit.empty()) continue;
        if (for_all) {
          note_unit_above(values, *for_all);
        } else if (!is_by_column) {
          if (!values.unit_column) throw unclear_units_above(values);
        } else if (const std::string& unit = line.cells[values.column]; !unit.empty()) {
          note_unit_above(values, unit);
          mention(values.units_mentioned, unit);
        }
      }
    }
    for (Columns::Values& values : columns_.values) {
      if (!values.unit.empty()) continue;
      if (!units_above_.contains(values.column)) {
        for (const std::string_view remarked : preamble_.units_remarked_on(row_[values.column])) {
          if (columns_.sensor || suits(remarked, values.sensor)) note_unit_above(values, remarked);
        }
      }
      values.unit = units_above_[values.column];
      values.unit_is_from_remark = true;
    }
  }

  bool has_cell_for_each_column(const Preamble::UnitLine& line) const {
    return line.cells.size() >= row_.size() && line.cells[0].empty() &&
           (columns_.values[0].column > 0 || !line.is_titled);
  }

  // As in "Unit: °F" or "Unit,°F". But "Unit,°F," may be padded, or may leave a column blank.
  std::optional<std::string_view> unit_for_all(const Preamble::UnitLine& line) const {
    const auto is_filled = [](const std::string& cell) { return !cell.empty(); };
    const auto first = std::ranges::find_if(line.cells, is_filled);
    if (!line.is_titled || first - line.cells.begin() > 1 ||
        std::any_of(first + 1, line.cells.end(), is_filled))
      return std::nullopt;
    const auto may_be_about = [&](std::size_t column) {
      return columns_.values.size() > 1 ? column == columns_.values[0].column
                                        : !taken_[column] && !columns_.sensor;
    };
    if (!line.has_colon && has_cell_for_each_column(line) && may_be_about(1))
      throw unclear_units_above(columns_.values.back());
    return *first;
  }

  void note_unit_above(const Columns::Values& values, std::string_view unit) {
    if (unit.empty()) return;
    if (!same_unit(units_above_.try_emplace(values.column, unit).first->second, unit) && !values.unit_column)
      throw unclear_units_above(values);
  }

  UserError unclear_units_above(const Columns::Values& values) const {
    return UserError(
        fmt::format("the lines above the header leave the unit of {} unclear; put each unit in its title, as "
                    "in hall (°F), or give --unit",
                    shown(row_[values.column])));
  }

  // "hall_status" is about that sensor, each of several "status" about the values to its left, and one about
  // all. A value has one unit, so several columns of units are like that under any titles.
  void describe_values(const std::vector<std::size_t>& columns, bool are_units, const auto& describe) {
    std::unordered_map<SensorId, Columns::Values*> of_sensor;
    for (Columns::Values& values : columns_.values) of_sensor[values.sensor] = &values;
    std::map<std::string, std::vector<std::size_t>> alike;
    std::vector<std::pair<SensorId, std::size_t>> owned;
    for (const std::size_t column : columns) {
      if (const std::optional<SensorId> owner = owner_of(column)) {
        owned.emplace_back(*owner, column);
      } else if (!is_about_other_column(column)) {
        alike[are_units ? "" : folded(original_of(without_unit(row_[column])))].push_back(column);
      }
    }
    std::size_t describing_all = 0;
    for (const auto& [title, group] : alike) {
      const bool are_adjacent = group.back() - group.front() == group.size() - 1;
      if (group.size() > 1 && (are_units || !are_adjacent || columns_.values.size() > 1)) {
        describe_values_on_left(group, describe);
        continue;
      }
      describing_all += group.size();
      if (describing_all > max_describing_all) {
        throw UserError(
            fmt::format("more than {} columns of one kind describe every value", max_describing_all));
      }
      for (const std::size_t column : group) {
        for (Columns::Values& values : columns_.values) describe(values, column);
      }
    }
    for (const auto& [owner, column] : owned) {
      if (of_sensor.contains(owner)) describe(*of_sensor[owner], column);
    }
  }

  // Stops unless each has a column of its own there, and the values to their right fit no better.
  void describe_values_on_left(const std::vector<std::size_t>& group, const auto& describe) {
    if (subjects_.empty()) find_subjects();
    std::vector<std::pair<Columns::Values*, std::size_t>> pairs;
    std::size_t fitting_on_right = 0;
    bool is_clear = true;
    auto previous = subjects_.begin();
    for (const std::size_t column : group) {
      const auto right = subjects_.upper_bound(column);
      const auto first = std::exchange(previous, right);
      // In "hall,note,Unit" the column between may be a remark on the values.
      const auto holds_values = [](const auto& subject) { return subject.second != nullptr; };
      is_clear = is_clear && right != first &&
                 (holds_values(*std::prev(right)) || std::none_of(first, right, holds_values));
      if (right != subjects_.end() && right->second != nullptr) ++fitting_on_right;
      if (is_clear && std::prev(right)->second != nullptr)
        pairs.emplace_back(std::prev(right)->second, column);
    }
    if (!is_clear || fitting_on_right > pairs.size()) {
      throw UserError(
          fmt::format("the header does not tell which values the columns {} ({}) and {} ({}) describe; put "
                      "each after its "
                      "values, or start its title with their sensor's name, as in hall_unit",
                      group[0] + 1, shown(row_[group[0]]), group[1] + 1, shown(row_[group[1]])));
    }
    for (const auto& [values, column] : pairs) describe(*values, column);
  }

  void find_subjects() {
    for (const std::size_t column : free_columns()) subjects_[column] = nullptr;
    for (const std::size_t column : ignored_) {
      if (meaning_of(column).role == Role::none) subjects_[column] = nullptr;
    }
    for (Columns::Values& values : columns_.values) subjects_[values.column] = &values;
  }

  std::optional<SensorId> owner_of(std::size_t column) {
    if (columns_.sensor) return std::nullopt;
    if (const auto split = with_sensor_last(row_[column])) return split->second;
    const std::string_view title = without_unit(row_[column]);
    const std::optional<SensorId> subject = sensors_.find(read_key(title).subject);
    return subject ? subject : sensors_.find(title.substr(0, title.find_last_of("_.: ")));
  }

  // "Unit (hall)" or "status_hall".
  std::optional<std::pair<std::string_view, SensorId>> with_sensor_last(std::string_view title) {
    if (columns_.sensor || without_copy_number(title) != title) return std::nullopt;
    for (std::size_t gap = title.find_first_of(title_gaps); gap < max_role_bytes;
         gap = title.find_first_of(title_gaps, gap + 1)) {
      std::string_view name = title.substr(std::min(title.find_first_not_of(title_gaps, gap), title.size()));
      if (name.ends_with(')') || name.ends_with(']')) name.remove_suffix(1);
      const auto sensor = sensors_.find(name);
      if (sensor && general_meaning(title.substr(0, gap)).role != Role::none)
        return std::pair(title.substr(0, gap), *sensor);
    }
    return std::nullopt;
  }

  // "Unit (attic)", where attic is a column that is left out.
  bool is_about_other_column(std::size_t column) const {
    const Title title = split_title(row_[column]);
    return title.unit_in_brackets && left_out_.contains(folded(title.unit));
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
  std::unordered_map<std::string, std::size_t> titles_;  // How often each comes, with any copy number.
  std::vector<std::size_t> ignored_;
  Column zone_column_;
  std::unordered_set<std::string> plain_titles_;
  std::unordered_set<std::string> titles_of_values_;
  std::unordered_set<std::string> left_out_;
  std::unordered_set<std::string> described_;         // "attic", beside "attic_status" or "Unit (attic)".
  std::unordered_set<std::size_t> lines_by_column_;   // Of the preamble: those with a unit for each column.
  std::map<std::size_t, Columns::Values*> subjects_;  // The columns of values, and those of no role.
  std::unordered_map<std::size_t, std::string_view> units_above_;  // By column.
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
    std::vector<std::string> mentioned;
    for (const Preamble::Line& line : preamble.lines()) {
      for (const std::string& unit : units_mentioned_in(line)) mention(mentioned, unit);
    }
    return {.sensor = 1,
            .values = {{.column = 2, .unit = dialect.unit}},
            .units_mentioned = std::move(mentioned),
            .titles = {"round", "sensor", "value"},
            .header_is_data = true};
  }
  return ColumnFinder(row, preamble, campus, sensors, dialect).find();
}

}  // namespace grove::send
