#include "model/hours/hours.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <array>

namespace grove {
namespace {

constexpr Micros minute = 60 * second;
constexpr Round minutes_a_day = Round{24} * 60;
constexpr Round minutes_a_week = 7 * minutes_a_day;
constexpr Micros week = minutes_a_week * minute;
constexpr Micros first_monday = 4 * minutes_a_day * minute;
constexpr Micros most_weeks = 10'000;
constexpr std::size_t max_text_bytes = 512;
constexpr std::array<std::string_view, 7> day_names{"monday", "tuesday",  "wednesday", "thursday",
                                                    "friday", "saturday", "sunday"};

[[noreturn]] void refuse(std::string_view part) {
  throw UserError(fmt::format("hours must be like 'mon-fri 08:00-18:00; sat 09:00-13:00', not '{}'", part));
}

Round day_of(std::string_view name) {
  const auto* const day =
      std::ranges::find_if(day_names, [&](std::string_view one) { return one.starts_with(name); });
  if (day == day_names.end()) refuse(name);
  return day - day_names.begin();
}

// These two take their list from the start of `rest`.
std::vector<Round> take_days(re2::StringPiece& rest) {
  static const RE2 item(R"(\s*([a-z]{2,})(?:\s*[-–]\s*([a-z]{2,}))?\s*,?)");
  std::vector<Round> days;
  for (std::string first, last; RE2::Consume(&rest, item, &first, &last);) {
    days.push_back(day_of(first));
    while (!last.empty() && days.back() != day_of(last)) days.push_back((days.back() + 1) % day_names.size());
  }
  return days;
}

// In minutes. One that passes midnight ends on the next day.
std::vector<RoundRange> take_times(re2::StringPiece& rest) {
  static const RE2 item(R"(\s*((\d\d?):([0-5]\d)\s*[-–]\s*(\d\d?):([0-5]\d))\b\s*,?)");
  std::vector<RoundRange> times;
  std::string text;
  Round from_hour = 0;
  Round to_hour = 0;
  for (RoundRange time; RE2::Consume(&rest, item, &text, &from_hour, &time.first, &to_hour, &time.end);) {
    time = {60 * from_hour + time.first, 60 * to_hour + time.end};
    if (time.first >= minutes_a_day || time.end > minutes_a_day || time.first == time.end) refuse(text);
    times.push_back({time.first, time.end + (time.end < time.first ? minutes_a_day : 0)});
  }
  return times;
}

// When the zone's offset next changes.
Micros next_change(absl::TimeZone zone, Micros time) {
  absl::TimeZone::CivilTransition change;
  const absl::Time whole_second = absl::FromUnixSeconds(time / second);
  return zone.NextTransition(whole_second, &change) ? absl::ToUnixMicros(zone.At(change.to).trans) : never;
}

}  // namespace

Hours::Hours(std::string_view text) {
  if (text.size() > max_text_bytes) throw UserError(fmt::format("hours is over {} bytes", max_text_bytes));
  const std::vector<std::string> parts =
      absl::StrSplit(absl::AsciiStrToLower(std::string(text)), ';', absl::SkipWhitespace());
  for (const std::string& part : parts) add_part(part);
  if (parts.empty()) refuse(text);
}

void Hours::add_part(std::string_view part) {
  re2::StringPiece rest(part);
  std::vector<Round> days = take_days(rest);
  std::vector<RoundRange> times = take_times(rest);
  if (!rest.empty()) refuse(part);
  if (days.empty()) days = {0, 1, 2, 3, 4, 5, 6};
  if (times.empty()) times = {{0, minutes_a_day}};
  for (const Round day : days) {
    for (const RoundRange time : times) {
      const Round end = day * minutes_a_day + time.end;
      minutes_.add({day * minutes_a_day + time.first, std::min(end, minutes_a_week)});
      if (end > minutes_a_week) minutes_.add({0, end - minutes_a_week});
    }
  }
}

Micros Hours::grain() const {
  const auto is_whole = [](RoundRange time) { return time.first % 60 == 0 && time.end % 60 == 0; };
  return std::ranges::all_of(minutes_.ranges(), is_whole) ? 60 * minute : minute;
}

std::vector<std::pair<Micros, Micros>> Hours::between(Micros first, Micros end, absl::TimeZone zone) const {
  if (end - first > most_weeks * week)
    throw UserError("with hours, a window may be at most 10,000 weeks long");
  std::vector<std::pair<Micros, Micros>> found;
  // Each pass has one offset, and lies in one week.
  while (first < end) {
    const Micros local = first + zone.At(absl::FromUnixMicros(first)).offset * second;
    const Micros monday = first - (local - first_monday + week) % week;
    const Micros stop = std::min({end, monday + week, next_change(zone, first)});
    const auto time_at = [&](Round minutes) {
      return std::clamp(monday + static_cast<Micros>(minutes) * minute, first, stop);
    };
    for (const RoundRange time : minutes_.ranges()) {
      if (time_at(time.first) < time_at(time.end)) found.emplace_back(time_at(time.first), time_at(time.end));
    }
    first = stop;
  }
  return found;
}

}  // namespace grove
