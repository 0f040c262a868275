#include "io/tabular/time_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "model/campus/decimal.h"

namespace grove {
namespace {

constexpr std::size_t max_time_bytes = 64;

// From 1973 to the year 5138, seconds, milliseconds, microseconds and nanoseconds differ in their length.
// Smaller numbers are more likely a spreadsheet's days, or seconds since some start.
std::optional<Micros> from_unix_number(NumberText number) {
  constexpr Micros earliest = 100'000'000 * second;
  number.exponent -= 3;
  for (std::uint32_t scale = 0; scale <= 9; scale += 3) {
    const auto micros = number.floor_at(scale);
    if (micros && micros->units >= earliest && micros->units < earliest * 1000)
      return static_cast<Micros>(micros->units);
  }
  return std::nullopt;
}

}  // namespace

TimeParser::Formats::Formats(std::initializer_list<std::string_view> dates) {
  for (const std::string_view date : dates) {
    formats_.emplace_back(date);
    for (const char* between : {" ", "T", ", "}) {
      for (const char* time : {"%H:%M:%E*S", "%H:%M"}) {
        for (const char* zone : {"", " %Ez", " UTC", " GMT"}) {
          formats_.push_back(fmt::format("{}{}{}{}", date, between, time, zone));
        }
      }
      for (const char* time : {"%I:%M:%E*S %p", "%I:%M %p"})
        formats_.push_back(fmt::format("{}{}{}", date, between, time));
    }
  }
}

std::optional<Micros> TimeParser::Formats::parse(const std::string& text, absl::TimeZone zone) {
  constexpr absl::Time last = absl::FromUnixSeconds(100'000'000'000);
  for (auto format = formats_.begin(); format != formats_.end(); ++format) {
    const bool names_utc = format->ends_with("UTC") || format->ends_with("GMT");
    absl::Time time;
    if (absl::ParseTime(*format, text, names_utc ? absl::UTCTimeZone() : zone, &time, nullptr) &&
        time >= absl::UnixEpoch() && time < last) {
      std::rotate(formats_.begin(), format, format + 1);
      return absl::ToUnixMicros(time);
    }
  }
  return std::nullopt;
}

TimeParser::TimeParser(const std::string& zone, std::optional<DateOrder> order)
    : order_(order),
      unambiguous_{"%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y",  "%d.%m.%y",
                   "%d %b %Y", "%d-%b-%Y", "%d-%b-%y", "%b %d, %Y", "%b %d %Y"},
      day_first_{"%d/%m/%Y", "%d-%m-%Y", "%d/%m/%y"},
      month_first_{"%m/%d/%Y", "%m-%d-%Y", "%m/%d/%y"} {
  if (!absl::LoadTimeZone(zone, &zone_)) {
    throw UserError(
        fmt::format("unknown time zone {}: give UTC or a name like Europe/Brussels", shown(zone)));
  }
}

std::optional<TimeParser::Time> TimeParser::parse(std::string_view text) {
  const auto certain = [](std::optional<Micros> time) {
    return time ? std::optional(Time{*time}) : std::nullopt;
  };
  if (text.size() > max_time_bytes) return std::nullopt;
  if (const auto number = NumberText::scan(text)) return certain(from_unix_number(*number));
  const std::string date(text);
  const std::size_t mark = date.find_first_of("/-");
  if (mark > 2 || std::isdigit(static_cast<unsigned char>(date[mark + 1])) == 0)
    return certain(unambiguous_.parse(date, zone_));
  const auto day_first = order_ == DateOrder::month_first ? std::nullopt : day_first_.parse(date, zone_);
  const auto month_first = order_ == DateOrder::day_first ? std::nullopt : month_first_.parse(date, zone_);
  if (day_first && month_first) return Time{*day_first, day_first != month_first};
  if (day_first || month_first) order_ = day_first ? DateOrder::day_first : DateOrder::month_first;
  return certain(day_first ? day_first : month_first);
}

std::string format_time(Micros unix_time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixMicros(unix_time), absl::UTCTimeZone());
}

}  // namespace grove
