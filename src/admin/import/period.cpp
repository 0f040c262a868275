#include <fmt/format.h>

#include <cmath>

#include "admin/import/lists.h"
#include "io/tabular/title.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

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

Micros read_period(Table& table, std::size_t row, std::size_t column) {
  const std::string_view text = table.cell(row, column);
  const std::size_t digits = text.find_last_of("0123456789") + 1;
  const std::string_view unit =
      digits < text.size() ? trimmed(text.substr(digits)) : unit_of_title(table.cell(0, column));
  const std::vector<std::string> parts = split_list(text.substr(0, digits), ":");
  const std::optional<Micros> length = parts.size() == 3 ? second : length_of(unit);
  if (!length || (parts.size() != 1 && parts.size() != 3)) {
    table.fail(row, fmt::format(
                        "the period {} is no length of time such as 90, 15 min or 0:15:00. For a device that "
                        "reports on change, give the longest time that it stays quiet",
                        shown(text)));
  }
  double amount = 0;
  for (const std::string& part : parts) amount = amount * 60 + to_double(table.number(row, column, part));
  const double period = amount * static_cast<double>(*length);
  if (period < 0 || period > static_cast<double>(max_duration) / 10)
    table.fail(row, fmt::format("the period {} must be from 0 to 10 years", shown(text)));
  return std::llround(period);
}

}  // namespace grove
