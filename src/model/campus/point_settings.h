#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <charconv>
#include <cmath>

#include "base/errors.h"
#include "model/campus/campus.h"
#include "model/campus/json_value.h"

// Reads the tags that say where a polled sensor's value is.
namespace grove::point_settings {

inline std::optional<std::uint64_t> whole_number(std::string_view text, std::uint64_t most) {
  const bool is_hex = text.starts_with("0x") || text.starts_with("0X");
  std::uint64_t number = 0;
  const auto result = std::from_chars(text.begin() + (is_hex ? 2 : 0), text.end(), number, is_hex ? 16 : 10);
  const bool is_valid = result == std::from_chars_result{text.end(), std::errc{}} && number <= most;
  return is_valid ? std::optional(number) : std::nullopt;
}

inline bool read_seconds(const std::string& text, double least, double most, Micros& duration) {
  const std::optional<Decimal> number = parse_decimal(text);
  if (!number || to_double(*number) < least || to_double(*number) > most) return false;
  duration = std::llround(to_double(*number) * second);
  return true;
}

template <class Point>
struct Setting {
  std::string_view tag;
  bool (*read)(const std::string&, Point&);  // Returns whether the text is valid.
  std::string_view expected;
};

// A sensor's own tags win over its segment's. Throws UserError for a bad value, and for a tag that has the
// prefix and is no setting.
template <class Point, std::size_t count>
Point read_point(const Tags& own, const Tags& of_segment, std::string_view prefix,
                 const std::array<Setting<Point>, count>& settings) {
  Tags tags = own;
  tags.insert(of_segment.begin(), of_segment.end());
  for (const auto& [tag, text] : tags) {
    if (!tag.starts_with(prefix) || std::ranges::count(settings, tag, &Setting<Point>::tag) != 0) continue;
    std::array<std::string_view, count> known;
    std::ranges::transform(settings, known.begin(), &Setting<Point>::tag);
    throw UserError(fmt::format("{} is none of {}", shown(tag), fmt::join(known, ", ")));
  }
  Point point;
  for (const auto& [tag, read, expected] : settings) {
    const auto given = tags.find(std::string(tag));
    if (given != tags.end() && !read(given->second, point))
      throw UserError(fmt::format("{} is {}, but must be {}", tag, shown(given->second), expected));
  }
  return point;
}

}  // namespace grove::point_settings
