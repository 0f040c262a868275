#include "gateway/payloads/device_time.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <map>

#include "io/tabular/time_parser.h"

namespace grove::gateway {
namespace {

constexpr Micros hour = 3600 * second;
constexpr Micros day = 24 * hour;
constexpr Micros year = 365 * day;
// Clocks that were never set count from 1970, 1980 or 2000.
constexpr Micros earliest_real_time = 1'000'000'000 * second;
// A gateway whose own clock is before 2020 cannot tell the year, and believes any up to 2100.
constexpr Micros earliest_present = 50 * year;
constexpr Micros latest_real_time = 130 * year;
constexpr std::string_view unset_clock = "is from a clock that was not set";

// Of the hour that clocks show twice, a time is the second if that is at most this far ahead, or this old.
constexpr Micros max_clock_lead = 120 * second;
constexpr Micros max_delay = 600 * second;

struct Precision {
  std::int64_t unit_ns;
  std::string_view problem;
};

constexpr auto precisions = std::to_array<Precision>({
    {1'000'000'000, "is in seconds, so the request needs precision=s"},
    {1'000'000, "is in milliseconds, so the request needs precision=ms"},
    {1'000, "is in microseconds, so the request needs precision=us"},
    {1, "is in nanoseconds, so the request needs precision=ns"},
});

Micros to_micros(std::int64_t units, std::int64_t unit_ns) {
  if (units < 0) return 0;
  if (unit_ns == 1) return units / 1000;
  Micros time = 0;
  return __builtin_mul_overflow(units, unit_ns / 1000, &time) ? never : time;
}

DeviceTime checked(Micros time, bool zone_is_assumed = false) {
  return time < earliest_real_time ? DeviceTime{.problem = unset_clock, .clock_is_unset = true}
                                   : DeviceTime{time, {}, zone_is_assumed};
}

// As in 1/2/2024. No order is learnt from such dates: the next may come from another device.
bool has_day_or_month_first(std::string_view text) {
  const std::size_t mark = text.find_first_of("/-");
  return mark > 0 && mark <= 2 && mark + 1 < text.size() && absl::ascii_isdigit(text[mark + 1]);
}

}  // namespace

DeviceTime time_of_line(std::int64_t units, std::int64_t unit_ns, Micros now) {
  const Micros latest = now < earliest_present ? latest_real_time : now + 10 * year;
  const auto is_plausible = [&](Micros time) { return time >= earliest_real_time && time < latest; };
  const Micros stated = unit_ns == any_precision ? 0 : to_micros(units, unit_ns);
  if (is_plausible(stated)) return {stated};
  for (const Precision& precision : precisions) {
    const Micros time = to_micros(units, precision.unit_ns);
    if (!is_plausible(time)) continue;
    return unit_ns == any_precision ? DeviceTime{time} : DeviceTime{.problem = precision.problem};
  }
  if (unit_ns == any_precision) return {.problem = "is in no precision, or from a clock that was not set"};
  return checked(stated);
}

DeviceTime time_of_text(std::string_view text, const std::string& zone, Micros now) {
  if (has_day_or_month_first(text))
    return {.problem = "could have the day or the month first; send the year first"};
  thread_local std::map<std::string, TimeParser> parsers;
  TimeParser& parser = parsers.try_emplace(zone, zone, DateOrder::day_first).first->second;
  const std::optional<TimeParser::Time> time = parser.parse(text);
  if (!time || time->flaw != TimeParser::Time::Flaw::none)
    return {.problem = parser.problem(),
            .clock_is_unset = time && time->flaw == TimeParser::Time::Flaw::unset_clock};
  const Micros second_time = time->unix_time + time->repeats_after;
  if (time->repeats_after == 0 || second_time > now + max_clock_lead)
    return checked(time->unix_time, time->zone_is_assumed);
  if (second_time >= now - max_delay) return checked(second_time, time->zone_is_assumed);
  return {.problem = "came twice, since the clocks went back, and is too old to tell which; send an offset"};
}

bool is_older_than(std::string_view date, Micros age, Micros now) {
  thread_local std::array parsers = {TimeParser("UTC", DateOrder::day_first),
                                     TimeParser("UTC", DateOrder::month_first),
                                     TimeParser("UTC", DateOrder::year_first)};
  std::optional<Micros> latest;
  for (TimeParser& parser : parsers) {
    const std::optional<TimeParser::Time> start = parser.parse(date);
    if (start && start->unix_time >= earliest_real_time && start->unix_time < now + day)
      latest = std::max<std::optional<Micros>>(latest, start->unix_time);
  }
  return latest && *latest + day < now - age;
}

std::string describe_other_zone(Micros time, Micros now) {
  // Zones differ by quarters of an hour, and by 26 hours at most.
  const double hours = std::round(static_cast<double>(time - now) * 4 / hour) / 4;
  if (std::abs(hours) < 0.5 || std::abs(hours) > 26) return "";
  return fmt::format(
      R"(its time has no offset and is about {} h {} the gateway's; if the device keeps another time zone, )"
      R"(give that as a mapping's "zone")",
      std::abs(hours), hours > 0 ? "ahead of" : "behind");
}

bool is_time_of_day(std::string_view text) {
  const std::size_t colon = text.find(':');
  return (colon == 1 || colon == 2) && text.find_first_of("/,") == std::string_view::npos &&
         text.size() <= 18;
}

}  // namespace grove::gateway
