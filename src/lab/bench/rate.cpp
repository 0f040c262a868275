#include "lab/bench/rate.h"

#include <fmt/core.h>

#include <charconv>

#include "base/errors.h"
#include "planner/bound.h"

namespace grove::bench {
namespace {

constexpr double least_rate = 1e-4;
constexpr double most_rate = 1e7;

}  // namespace

Rate parse_rate(const std::string& text) {
  if (text == "max") return {};
  Rate rate{.is_percentage = text.ends_with('%')};
  const char* end = text.data() + text.size() - (rate.is_percentage ? 1 : 0);
  if (std::from_chars(text.data(), end, rate.number).ptr != end ||
      !(rate.number >= least_rate && rate.number <= most_rate)) {
    throw UserError(
        fmt::format("--rate takes rounds/s from {} to {}, `max`, or a share of the bound such as "
                    "80%, and not '{}'",
                    least_rate, most_rate, text));
  }
  return rate;
}

double bound_of(const Campus& campus) { return flow_bound(campus, stated_rates(campus)).rounds_per_s; }

}  // namespace grove::bench
