#include "clients/send/left_out_times.h"

#include <fmt/format.h>

#include <utility>

#include "io/tabular/cell_text.h"
#include "model/readings/recall.h"

namespace grove::send {
namespace {

constexpr Micros hour = 3600 * second;
constexpr Micros day = 24 * hour;
constexpr std::size_t max_compared_columns = 16;

std::string_view cell_of(Cells row, std::size_t column) { return column < row.size() ? row[column] : ""; }

// Other than midnight.
bool has_clock(std::string_view text) {
  const std::size_t colon = text.find(':');
  if (colon == 0 || colon == text.npos || !absl::ascii_isdigit(text[colon - 1])) return false;
  const std::size_t start = text.find_last_not_of("0123456789", colon - 1) + 1;
  const std::string_view clock = text.substr(start, text.find_first_not_of("0123456789:", colon) - start);
  const bool is_address = std::ranges::count(text, ':') > 3 || colon - start > 2;
  return !is_address && clock.size() >= colon - start + 3 && clock.find_first_not_of("0:") != clock.npos;
}

bool has_date(std::string_view text) {
  text = text.substr(0, text.find_first_of(" T"));
  const auto is_parted_by = [&](char mark) { return std::ranges::count(text, mark) == 2; };
  return text.size() >= 6 && text.size() <= 10 && absl::ascii_isdigit(text[0]) &&
         std::ranges::any_of(std::string_view("-/."), is_parted_by);
}

// In seconds or any finer precision.
bool is_unix_time_near(std::string_view text, Micros unix_time) {
  const std::optional<NumberText> number = NumberText::scan(text);
  if (!number || number->whole.size() < 10 || number->whole.size() % 3 != 1) return false;
  const Micros time = std::stoll(std::string(number->whole.substr(0, 10))) * second;
  return time != unix_time && std::abs(time - unix_time) < 2 * day;
}

bool is_title_of_hours(std::string_view title) {
  const std::string name = folded(without_unit(title));
  return is_among({"hour", "hr", "hh", "he", "hhmm", "hour_ending", "hour_beginning", "hour_of_day", "minute",
                   "time_of_day", "start_time", "end_time"},
                  name);
}

bool says_other_half_of_day(std::string_view text, Micros time_of_day) {
  if (text.size() != 2 && text.size() != 4) return false;
  return time_of_day < 12 * hour ? is_among({"pm", "p.m."}, text) : is_among({"am", "a.m."}, text);
}

}  // namespace

LeftOutTimes::LeftOutTimes(const Campus& campus, const Columns& columns, bool user_names_time)
    : campus_(campus), columns_(columns), suspects_(columns.unused), checks_dates_(!user_names_time) {
  for (const Columns::Stray& stray : columns.strays) {
    if (columns.titles[stray.column].empty()) suspects_.push_back(stray.column);
  }
  if (columns.last_seen) suspects_.push_back(*columns.last_seen);
}

std::string LeftOutTimes::check(Cells row, std::optional<SensorId> sensor, const TimeParser::Time& time,
                                bool is_stream) {
  if (const std::optional<std::size_t> other = find_other_time(row, time)) {
    return fmt::format(
        "{} in column {} ({}) may be the time of some of the row's values; send one sensor at a time, with "
        "--time-column and --value-column, or give --ignore-column",
        shown(cell_of(row, *other)), *other + 1, shown(columns_.titles[*other]));
  }
  if (!time.time_of_day) return "";
  checks_dates_ &= time.time_of_day == 0;
  const auto other_half = std::ranges::find_if(suspects_, [&](std::size_t column) {
    return !time.is_date_alone && says_other_half_of_day(cell_of(row, column), *time.time_of_day);
  });
  std::optional<std::size_t> found;
  if (other_half != suspects_.end()) found = *other_half;
  // Databases write a date with 00:00, but a stream may simply begin at midnight.
  if (!found && checks_dates_ && (time.is_date_alone || !is_stream)) found = find_time_of_day(row, time);
  if (!found && checks_dates_) found = find_change_within_day(row, sensor.value_or(0), time.unix_time);
  if (!found) return "";
  return fmt::format(
      "{} in column {} ({}) may be part of the row's time; name each column of the time with --time-column, "
      "or give --ignore-column",
      shown(cell_of(row, *found)), *found + 1, shown(columns_.titles[*found]));
}

std::optional<std::size_t> LeftOutTimes::find_other_time(Cells row, const TimeParser::Time& time) const {
  const auto differs = [&](std::size_t column) {
    const auto is_same = [&](std::size_t part) { return cell_of(row, part) == cell_of(row, column); };
    return !cell_of(row, column).empty() && !is_same(columns_.moment) &&
           std::ranges::none_of(columns_.rest_of_time, is_same);
  };
  for (const std::size_t column : columns_.copies_of_moment) {
    if (differs(column)) return column;
  }
  for (const std::size_t column : columns_.may_hold_own_times) {
    const std::string_view text = cell_of(row, column);
    if (differs(column) && (has_clock(text) || has_date(text) || is_unix_time_near(text, time.unix_time)))
      return column;
  }
  return std::nullopt;
}

std::optional<std::size_t> LeftOutTimes::find_time_of_day(Cells row, const TimeParser::Time& time) const {
  for (const std::size_t column : suspects_) {
    const std::string_view text = cell_of(row, column);
    // One from another day only tells the value's age.
    if (column == columns_.last_seen && !text.starts_with(cell_of(row, columns_.moment)) &&
        !NumberText::scan(text))
      continue;
    if (has_clock(text) || is_unix_time_near(text, time.unix_time) ||
        (text.find_first_of("123456789") != text.npos && recall<is_title_of_hours>(columns_.titles[column])))
      return column;
  }
  return std::nullopt;
}

// Whatever its title and form, a time of day tells apart a sensor's rows of one date.
std::optional<std::size_t> LeftOutTimes::find_change_within_day(Cells row, std::size_t sensor,
                                                                Micros unix_time) {
  latest_.resize(columns_.sensor ? campus_.sensors.size() : 1);
  Row& latest = latest_[sensor];
  const bool is_same_day = !latest.hashes.empty() && latest.unix_time == unix_time;
  latest.unix_time = unix_time;
  latest.hashes.resize(std::min(suspects_.size(), max_compared_columns));
  for (std::size_t index = 0; index < latest.hashes.size(); ++index) {
    const std::size_t hash = std::hash<std::string_view>()(cell_of(row, suspects_[index]));
    if (std::exchange(latest.hashes[index], hash) != hash && is_same_day) return suspects_[index];
  }
  return std::nullopt;
}

}  // namespace grove::send
