#include "io/tabular/same_day.h"

#include <absl/strings/ascii.h>

#include <array>

namespace grove {
namespace {

// The highest letter in each place. What is finer than a microsecond counts for nothing.
constexpr std::string_view form = "29:59:59.999999999";
constexpr std::size_t minutes_end = 5;
constexpr std::size_t seconds_end = 8;
constexpr Micros minute = 60 * second;
constexpr Micros hour = 60 * minute;
constexpr std::array<Micros, form.size()> worth{
    10 * hour, hour, 0, 10 * minute, minute, 0, 10 * second, second, 0, 100'000, 10'000, 1000, 100, 10, 1};

std::optional<Micros> read_time_of_day(std::string_view text) {
  Micros time = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (absl::ascii_isdigit(form[at]) ? text[at] < '0' || text[at] > form[at] : text[at] != form[at])
      return std::nullopt;
    time += (text[at] - '0') * worth[at];
  }
  return time < 24 * hour ? std::optional(time) : std::nullopt;
}

}  // namespace

std::optional<Micros> SameDay::remember(std::string_view text, std::string_view clock) {
  forget();
  const std::size_t colon = clock.find(':');
  if (colon == std::string_view::npos || colon < 3 || (clock[colon - 3] != ' ' && clock[colon - 3] != 'T'))
    return std::nullopt;
  first_ = colon - 2;
  end_ = clock.size();
  const std::size_t size = end_ - first_;
  if (size != minutes_end && (size < seconds_end || size > form.size())) return std::nullopt;
  const std::optional<Micros> time = read_time_of_day(clock.substr(first_));
  if (time) text_ = text;
  return time;
}

std::optional<Micros> SameDay::time_of_day_in(std::string_view text) const {
  const std::string_view known = text_;
  if (known.empty() || text.size() != known.size() || !text.starts_with(known.substr(0, first_)) ||
      !text.ends_with(known.substr(end_)))
    return std::nullopt;
  return read_time_of_day(text.substr(first_, end_ - first_));
}

}  // namespace grove
