#include <fmt/format.h>

#include <cmath>

#include "admin/import/lists.h"
#include "base/errors.h"
#include "io/tabular/title.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

// Unlike a mistake in a number, it does not name its line yet.
struct NoPeriod : UserError {
  using UserError::UserError;
};

std::optional<Micros> length_of(std::string_view unit) {
  const std::initializer_list<std::pair<std::string_view, Micros>> units = {
      {"s sec secs second seconds", second},
      {"ms msec millisecond milliseconds", millisecond},
      {"m min mins minute minutes", 60 * second},
      {"h hr hrs hour hours", 3600 * second},
      {"d day days", 86'400 * second}};
  for (const auto& [names, length] : units) {
    if (std::ranges::count(split_list(names, " "), folded(unit)) > 0) return length;
  }
  return std::nullopt;
}

// From "period (min)" or "period_min".
std::string_view unit_of_title(std::string_view title) {
  if (const Title parts = split_title(title); parts.unit_in_brackets) return parts.unit;
  const std::string_view last_word = title.substr(title.find_last_of("_ ") + 1);
  return length_of(last_word) ? last_word : "s";
}

}  // namespace

std::string_view without_period_unit(std::string_view title) {
  const std::size_t gap = title.find_last_of("_ ");
  return gap != std::string_view::npos && length_of(title.substr(gap + 1)) ? title.substr(0, gap) : title;
}

Micros parse_period(std::string_view text, std::string_view default_unit,
                    const std::function<Decimal(const std::string&)>& number) {
  const std::size_t digits = text.find_last_of("0123456789") + 1;
  const std::string_view unit = digits < text.size() ? trimmed(text.substr(digits)) : default_unit;
  const std::vector<std::string> parts = split_list(text.substr(0, digits), ":");
  // A spreadsheet may show 0:15:00 as 12:15:00 AM.
  const std::optional<Micros> length =
      parts.size() == 3 && (digits == text.size() || length_of(unit)) ? second : length_of(unit);
  if (!length || (parts.size() != 1 && parts.size() != 3)) {
    throw NoPeriod(
        fmt::format("the period {} is no length of time such as 90, 15 min or 0:15:00. For a device that "
                    "reports on change, give the longest time that it stays quiet",
                    shown(text)));
  }
  double amount = 0;
  for (const std::string& part : parts) amount = amount * 60 + to_double(number(part));
  const double period = amount * static_cast<double>(*length);
  if (period < 0 || period > static_cast<double>(max_duration) / 10)
    throw NoPeriod(fmt::format("the period {} must be from 0 to 10 years", shown(text)));
  return std::llround(period);
}

Micros read_period(Table& table, std::size_t row, std::size_t column) try {
  return parse_period(table.cell(row, column), unit_of_title(table.cell(0, column)),
                      [&](const std::string& part) { return table.number(row, column, part); });
} catch (const NoPeriod& error) {
  table.fail(row, error.what());
}

}  // namespace grove
