#include "model/readings/stated_factor.h"

#include <fmt/format.h>

#include <cmath>

#include "model/campus/decimal.h"
#include "model/readings/recall.h"

namespace grove {
namespace {

// SF is also a supply fan or square feet, and a scale may be Beaufort's.
bool may_scale_longer_name(std::string_view key, std::string_view subject, std::string_view name) {
  if (!before_last_words("sf", key) && !before_last_words("scale", key)) return true;
  const bool is_of_sunspec = key.ends_with("_SF") && std::ranges::none_of(name, is_key_separator);
  const std::vector<std::string_view> words = words_of_key(name);
  if (!words.empty() && (is_value_key(words.back()) || is_among({"raw", "counts", "adc"}, words.back())))
    return true;
  const std::string_view rest = name.substr(name.find(subject) + subject.size());
  const std::size_t number = rest.find_first_not_of("_- Ll");
  if (number != rest.npos && is_key_separator(rest[0]) &&
      std::ranges::all_of(rest.substr(number), absl::ascii_isdigit))
    return true;
  return is_of_sunspec || names_any_quantity(subject) || recall<find_unit>(subject) != nullptr;
}

std::optional<Decimal> number_in(std::string_view text) {
  const std::optional<Decimal> number = parse_decimal(text);
  return number ? number : parse_decimal(text, ',');
}

}  // namespace

bool may_be_power_factor(std::string_view key, std::string_view text) {
  const std::optional<Decimal> number = same_but_for_case(key, "factor") ? number_in(text) : std::nullopt;
  return number && std::abs(to_double(*number)) <= 1;
}

bool is_plain_factor(std::string_view text) {
  const std::optional<Decimal> exact = number_in(text);
  if (!exact) return false;
  const double number = to_double(*exact);
  const double exponent = number > 0 ? std::log10(number) : number;
  return exponent < -0.5 && exponent > -10 && std::abs(exponent - std::round(exponent)) < 1e-9;
}

std::optional<std::uint32_t> distance_of_factor(std::string_view key, bool is_plain, std::string_view subject,
                                                std::string_view name, std::string_view metric,
                                                const Unit* metric_unit) {
  constexpr std::uint32_t farthest = max_key_bytes * (max_key_bytes + 1);
  if (subject.empty()) return farthest;
  // SunSpec's V_SF is that of PhVphA, rather than A_SF. And VAr_SF is that of VAr, rather than V_SF.
  if (const std::size_t start = name.substr(0, max_key_bytes).find(subject);
      start != name.npos &&
      (is_plain || name.ends_with(subject) || may_scale_longer_name(key, subject, name)))
    return (start + 1) * max_key_bytes - subject.size();
  const bool names_metric = (is_quantity(subject) && names_quantity_of(subject, metric, metric_unit)) ||
                            measure_the_same(recall<find_unit>(subject), metric_unit);
  return names_metric ? std::optional(farthest - 1) : std::nullopt;
}

std::string missing_scale(Role role, std::string_view text, double declared) {
  const std::optional<Decimal> exact = number_in(text);
  if (!exact) return "";
  const double number = to_double(*exact);
  if (exact->scale == 0 && std::abs(number) < 10 &&
      (role == Role::exponent || (number <= 0 && number != declared))) {
    // The declared scale may also hold a calibration.
    if (std::round(std::log10(std::abs(declared))) == number) return "";
    return fmt::format(R"("scale": {:g})", std::pow(10, number));
  }
  const auto is_one = [](double ratio) { return std::abs(ratio - 1) < 1e-6; };
  if (is_one(number) || is_one(number / declared) || is_one(number * declared)) return "";
  return fmt::format(R"("scale": {:.9g} or {:.9g})", number, 1 / number);
}

}  // namespace grove
