#include "lab/bench/rate.h"

#include <fmt/core.h>

#include <charconv>
#include <cmath>

#include "base/errors.h"
#include "planner/bound.h"

namespace grove::bench {
namespace {

constexpr double least_rate = 1e-4;
constexpr double most_rate = 1e7;

// The number is NaN unless all of the text is one.
Rate read_number(const std::string& text) {
  Rate read{.number = NAN, .is_percentage = text.ends_with('%')};
  const char* end = text.data() + text.size() - (read.is_percentage ? 1 : 0);
  if (std::from_chars(text.data(), end, read.number).ptr != end) read.number = NAN;
  return read;
}

}  // namespace

double parse_share(const std::string& option, const std::string& text) {
  const Rate read = read_number(text);
  const double share = read.is_percentage ? read.number / 100 : read.number;
  if (share >= 0 && share < 1) return share;
  throw UserError(
      fmt::format("{} takes a share from 0 to below 1, such as 0.05 or 5%, and not '{}'", option, text));
}

Rate parse_rate(const std::string& text) {
  if (text == "max") return {};
  const Rate rate = read_number(text);
  if (!(rate.number >= least_rate && rate.number <= most_rate)) {
    throw UserError(
        fmt::format("--rate takes rounds/s from {} to {}, `max`, or a share of the bound such as "
                    "80%, and not '{}'",
                    least_rate, most_rate, text));
  }
  return rate;
}

double bound_of(const Campus& campus) { return flow_bound(campus, stated_rates(campus)).rounds_per_s; }

}  // namespace grove::bench
