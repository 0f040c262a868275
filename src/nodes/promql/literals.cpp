#include "nodes/promql/literals.h"

#include <fmt/compile.h>

#include <charconv>
#include <cmath>

namespace grove::promql {
namespace {

constexpr Millis longest_duration = std::numeric_limits<std::int64_t>::max() / 1'000'000;
// Up to here every whole number is a double.
constexpr double largest_exact = 0x1p53;

template <class Number, class... Base>
std::optional<Number> whole_text_as(std::string_view text, Base... base) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

void append_as(std::string& out, double value, std::chars_format format) {
  std::array<char, 400> text;
  out.append(text.data(), std::to_chars(text.begin(), text.end(), value, format).ptr);
}

}  // namespace

std::optional<double> number_in(std::string_view text) {
  const bool is_hex = text.starts_with("0x") || text.starts_with("0X");
  if (text.starts_with('0')) {
    if (const auto whole = whole_text_as<std::int64_t>(text.substr(is_hex ? 2 : 0), is_hex ? 16 : 8))
      return static_cast<double>(*whole);
  }
  return whole_text_as<double>(text);
}

std::optional<Millis> duration_in(std::string_view text) {
  constexpr Millis day = 86'400'000;
  constexpr std::array<std::pair<std::string_view, Millis>, 7> units{{{"y", 365 * day},
                                                                      {"w", 7 * day},
                                                                      {"d", day},
                                                                      {"h", 3'600'000},
                                                                      {"m", 60'000},
                                                                      {"s", 1000},
                                                                      {"ms", 1}}};
  constexpr std::string_view digits = "0123456789";
  if (text.empty()) return std::nullopt;
  Millis total = 0;
  for (const auto& [unit, length] : units) {
    const std::string_view number = text.substr(0, text.find_first_not_of(digits));
    const std::string_view rest = text.substr(number.size());
    if (rest.substr(0, rest.find_first_of(digits)) != unit) continue;
    const std::optional<Millis> count = whole_text_as<Millis>(number);
    if (!count || *count > (longest_duration - total) / length) return std::nullopt;
    total += *count * length;
    text = rest.substr(unit.size());
  }
  return text.empty() ? std::optional(total) : std::nullopt;
}

std::optional<Millis> time_from_seconds(double seconds) {
  if (!(std::abs(seconds) * 1000 <= furthest_time)) return std::nullopt;
  double whole = 0;
  const double fraction = std::modf(seconds, &whole);
  return static_cast<Millis>(whole) * 1000 + std::llround(fraction * 1000);
}

void append_plain(std::string& out, double value) {
  if (!std::isfinite(value)) {
    out += std::isnan(value) ? "NaN" : value > 0 ? "+Inf" : "-Inf";
  } else if (std::abs(value) < largest_exact) {
    append_as(out, value, std::chars_format::fixed);
  } else {
    // The library would write every digit of the exact number, and not zeros after the needed ones.
    std::string digits;
    append_as(digits, std::abs(value), std::chars_format::scientific);
    const std::size_t exponent = digits.find('e');
    const std::size_t length = std::stoul(digits.substr(exponent + 1)) + 1;
    digits.resize(exponent);
    std::erase(digits, '.');
    digits.resize(length, '0');
    out.append(value < 0 ? "-" : "").append(digits);
  }
}

void append_value(std::string& out, double value) {
  const bool is_extreme = std::abs(value) < 1e-6 || std::abs(value) >= 1e21;
  if (value == 0 || !std::isfinite(value) || !is_extreme) return append_plain(out, value);
  append_as(out, value, std::chars_format::scientific);
}

void append_seconds(std::string& out, Millis time) {
  if (time < 0) out += '-';
  const auto [whole, fraction] = std::div(std::abs(time), Millis{1000});
  out += fmt::format_int(whole).c_str();
  if (fraction != 0) fmt::format_to(std::back_inserter(out), FMT_COMPILE(".{:03}"), fraction);
}

}  // namespace grove::promql
