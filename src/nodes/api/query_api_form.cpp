#include "nodes/api/query_api_form.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include "io/http/url.h"
#include "model/campus/json_value.h"
#include "nodes/promql/literals.h"
#include "nodes/promql/parser.h"

namespace grove {
namespace {

using promql::Millis;

// Prometheus's limit, to which Grafana keeps.
constexpr Millis max_steps = 11'000;
// Each is a query of its own, with its own regular expressions.
constexpr std::size_t max_selectors = 64;
constexpr std::size_t max_patterns = 64;

std::optional<double> seconds_in(std::string_view text) {
  double seconds = 0;
  const bool is_number = absl::SimpleAtod(std::string(text), &seconds) && std::isfinite(seconds);
  return is_number ? std::optional(seconds) : std::nullopt;
}

Millis required(std::optional<Millis> given, const char* name) {
  if (!given) throw UserError(fmt::format("the parameter {} is missing", name));
  return *given;
}

}  // namespace

QueryApiForm::QueryApiForm(const HttpRequest& request) {
  // The body comes first, so it wins over the URL.
  if (!request.body.empty()) {
    if (!absl::StartsWithIgnoreCase(std::string(request.header("Content-Type")),
                                    "application/x-www-form-urlencoded"))
      throw UserError("a body must have the type application/x-www-form-urlencoded");
    parse_parameters(request.body, parameters_);
  }
  for (const auto& parameter : request.params) parameters_.insert(parameter);
}

std::string_view QueryApiForm::text(const std::string& name) const {
  const auto [first, end] = parameters_.equal_range(name);
  return first == end ? std::string_view() : first->second;
}

// Clients say "ever" with times far beyond those that Grove counts in.
std::optional<Millis> QueryApiForm::time(const std::string& name) const {
  const std::string given(text(name));
  if (given.empty()) return std::nullopt;
  if (const std::optional<double> seconds = seconds_in(given))
    return promql::time_from_seconds(*seconds).value_or(*seconds < 0 ? -promql::furthest_time
                                                                     : promql::furthest_time);
  absl::Time stamp;
  if (!absl::ParseTime(absl::RFC3339_full, given, &stamp, nullptr)) {
    throw UserError(fmt::format("{} must be Unix seconds or a time such as 2030-01-31T08:00:00Z, not {}",
                                name, shown(given)));
  }
  return std::clamp(absl::ToUnixMillis(stamp), -promql::furthest_time, promql::furthest_time);
}

std::optional<Millis> QueryApiForm::duration(const std::string& name) const {
  constexpr double longest_s = 9e9;
  const std::string_view given = text(name);
  if (given.empty()) return std::nullopt;
  const std::optional<double> seconds = seconds_in(given);
  // Prometheus goes through whole nanoseconds, and drops the rest of a millisecond.
  if (seconds && *seconds >= 0 && *seconds <= longest_s)
    return static_cast<Millis>(*seconds * 1e9) / 1'000'000;
  if (const std::optional<Millis> length = promql::duration_in(given)) return length;
  throw UserError(
      fmt::format("{} must be seconds or a length of time such as 5m, not {}", name, shown(given)));
}

std::size_t QueryApiForm::limit() const {
  std::int64_t limit = -1;
  if (!text("limit").empty() && !absl::SimpleAtoi(std::string(text("limit")), &limit))
    throw UserError("limit must be a whole number");
  return limit < 0 ? SIZE_MAX : limit;
}

promql::Query QueryApiForm::query_at(promql::Steps steps) const {
  if (std::max(std::abs(steps.first), std::abs(steps.end)) == promql::furthest_time)
    throw UserError("a query's times must be within 30,000 years of 1970");
  return {promql::parse(text("query")), steps, duration("lookback_delta").value_or(0)};
}

promql::Query QueryApiForm::instant_query() const {
  const Millis at = time("time").value_or(absl::ToUnixMillis(absl::Now()));
  return query_at({at});
}

promql::Query QueryApiForm::range_query() const {
  const Millis start = required(time("start"), "start");
  const Millis end = required(time("end"), "end");
  const Millis step = required(duration("step"), "step");
  if (end < start) throw UserError("end must not be before start");
  if (step == 0) throw UserError("step must be at least a millisecond");
  const Millis later_steps = (end - start) / step;
  if (later_steps > max_steps)
    throw UserError(fmt::format("a range may have at most {} steps: choose a longer step", max_steps));
  promql::Query query = query_at({start, step, static_cast<std::size_t>(later_steps) + 1, end});
  if (query.expression.type != promql::Type::scalar && query.expression.type != promql::Type::vector)
    throw UserError("a query over a range must give a scalar or an instant vector");
  query.is_instant = false;
  return query;
}

LabelLists::Scope QueryApiForm::scope() const {
  LabelLists::Scope scope;
  scope.start = time("start").value_or(scope.start);
  scope.end = time("end").value_or(scope.end);
  std::size_t patterns = 0;
  for (auto [next, end] = parameters_.equal_range("match[]"); next != end; ++next) {
    patterns += std::ranges::count_if(scope.selectors.emplace_back(promql::parse_selector(next->second)),
                                      &promql::Matcher::has_pattern);
    if (scope.selectors.size() > max_selectors || patterns > max_patterns) {
      throw UserError(fmt::format("a request may have at most {} selectors, with {} regular expressions",
                                  max_selectors, max_patterns));
    }
  }
  return scope;
}

}  // namespace grove
