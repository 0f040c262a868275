#include "io/tabular/short_dates.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace grove {
namespace {

// As strptime has it.
int full_year(int year) { return year + (year < 69 ? 2000 : 1900); }

std::optional<absl::CivilDay> date_of(int year, int month, int day) {
  const absl::CivilDay date(full_year(year), month, day);
  return date.month() == month && date.day() == day ? std::optional(date) : std::nullopt;
}

}  // namespace

std::optional<std::string> ShortDates::with_full_year(std::string_view text) {
  std::array<std::uint8_t, 3> numbers{};
  std::array<std::size_t, 3> digits{};
  const std::size_t first_mark = text.find_first_of("/.-");
  if (first_mark > 2) return std::nullopt;
  const char mark = text[first_mark];
  std::string_view rest = text;
  for (std::size_t part = 0; part < numbers.size(); ++part) {
    if (part > 0 && !rest.starts_with(mark)) return std::nullopt;
    rest.remove_prefix(part > 0 ? 1 : 0);
    digits[part] = std::from_chars(rest.begin(), rest.end(), numbers[part]).ptr - rest.begin();
    if (digits[part] == 0 || digits[part] > 2) return std::nullopt;
    rest.remove_prefix(digits[part]);
  }
  if (digits[0] == 1 && digits[2] == 1) return std::nullopt;
  cannot_be_first_ |= digits[0] == 1;
  cannot_be_last_ |= digits[2] == 1;
  const auto [first, middle, last] = numbers;
  learn(first, middle, last);
  if (year() == Year::first || year() == Year::unknown)
    return fmt::format("{}-{}-{}{}", full_year(first), middle, last, rest);
  return fmt::format("{1}{0}{2}{0}{3}{4}", mark, first, middle, full_year(last), rest);
}

void ShortDates::learn(int first, int middle, int last) {
  if (stated_) return;
  const auto if_first = date_of(first, middle, last);
  const auto if_day_first = date_of(last, middle, first);
  const auto if_last = if_day_first ? if_day_first : date_of(last, first, middle);
  const bool is_real_if_first = if_first && *if_first <= last_real_day_;
  cannot_be_first_ |= if_last && !if_first;
  cannot_be_last_ |= is_real_if_first && !if_last;
  if (if_first && if_last) {
    first_numbers_.set(first);
    last_numbers_.set(last);
    if (is_real_if_first) latest_if_first_ = std::max(latest_if_first_, if_first);
    if (*if_last <= last_real_day_) latest_if_last_ = std::max(latest_if_last_, if_last);
    is_future_if_last_ |= *if_last > last_real_day_;
  }
  const Year found = weigh();
  has_second_thoughts_ |= found_ && found_ != found;
  found_ = found;
}

ShortDates::Year ShortDates::weigh() const {
  const bool is_later_if_first = latest_if_first_ > latest_if_last_;
  if (cannot_be_first_) return Year::last;
  if (first_numbers_.count() > last_numbers_.count())
    return is_later_if_first ? Year::probably_last : Year::last;
  if (cannot_be_last_) return Year::first;
  if (first_numbers_.count() < last_numbers_.count())
    return is_later_if_first || is_future_if_last_ ? Year::first : Year::unknown;
  if (is_later_if_first) return Year::unknown;
  return latest_if_first_ ? Year::probably_last : Year::last;
}

}  // namespace grove
