#include "nodes/promql/functions.h"

#include <absl/time/civil_time.h>

#include <numbers>

#include "nodes/promql/arithmetic.h"

namespace grove::promql {
namespace {

using Way = Function::Way;

template <double (*Apply)(double)>
constexpr Function plain(std::string_view name) {
  return {name, "v", Way::of_value, [](double value, const Scalars&) { return Apply(value); }};
}

double sign_of(double value) { return value < 0 ? -1 : value > 0 ? 1 : value; }
double degrees(double radians) { return radians * 180 / std::numbers::pi; }
double radians(double degrees) { return degrees * std::numbers::pi / 180; }

// Unlike std::fmax, it gives NaN for a NaN, unless the other is the highest of all.
double at_least(double value, double bound) {
  if (value == infinity || bound == infinity) return infinity;
  if (std::isnan(value) || std::isnan(bound)) return not_a_number;
  return value > bound || (value == bound && std::signbit(bound)) ? value : bound;
}
double at_most(double value, double bound) { return -at_least(-value, -bound); }

double clamp(double value, const Scalars& bounds) {
  return bounds[1] < bounds[0] ? no_value : at_least(at_most(value, bounds[1]), bounds[0]);
}

// Halves go up.
double round_to(double value, const Scalars& unit) {
  const double per_one = 1 / unit[0];
  return std::floor(value * per_one + 0.5) / per_one;
}

template <int (*Field)(absl::CivilSecond)>
constexpr Function of_date(std::string_view name) {
  const auto field = [](double seconds, const Scalars&) -> double {
    if (!(std::abs(seconds) <= furthest_time))
      throw Unanswerable("a function of the date got a value that is no Unix time");
    return Field(absl::CivilSecond(1970) + static_cast<std::int64_t>(seconds));
  };
  return {.name = name, .arguments = "|v", .of_value = field, .reads_clock = true};
}

int year_of(absl::CivilSecond time) { return static_cast<int>(time.year()); }
int month_of(absl::CivilSecond time) { return time.month(); }
int day_of(absl::CivilSecond time) { return time.day(); }
int hour_of(absl::CivilSecond time) { return time.hour(); }
int minute_of(absl::CivilSecond time) { return time.minute(); }
int day_of_year(absl::CivilSecond time) { return absl::GetYearDay(time); }
int days_in_month(absl::CivilSecond time) { return (absl::CivilDay(absl::CivilMonth(time) + 1) - 1).day(); }
// Sunday is 0.
int day_of_week(absl::CivilSecond time) { return (static_cast<int>(absl::GetWeekday(time)) + 1) % 7; }

constexpr std::array functions{
    plain<std::fabs>("abs"),
    plain<std::ceil>("ceil"),
    plain<std::floor>("floor"),
    plain<std::sqrt>("sqrt"),
    plain<std::exp>("exp"),
    plain<std::log>("ln"),
    plain<std::log2>("log2"),
    plain<std::log10>("log10"),
    plain<sign_of>("sgn"),
    plain<std::sin>("sin"),
    plain<std::cos>("cos"),
    plain<std::tan>("tan"),
    plain<std::asin>("asin"),
    plain<std::acos>("acos"),
    plain<std::atan>("atan"),
    plain<std::sinh>("sinh"),
    plain<std::cosh>("cosh"),
    plain<std::tanh>("tanh"),
    plain<std::asinh>("asinh"),
    plain<std::acosh>("acosh"),
    plain<std::atanh>("atanh"),
    plain<degrees>("deg"),
    plain<radians>("rad"),
    Function{"round", "v|s", Way::of_value, round_to},
    Function{"clamp", "vss", Way::of_value, clamp},
    Function{"clamp_min", "vs", Way::of_value,
             [](double value, const Scalars& bound) { return at_least(value, bound[0]); }},
    Function{"clamp_max", "vs", Way::of_value,
             [](double value, const Scalars& bound) { return at_most(value, bound[0]); }},
    of_date<year_of>("year"),
    of_date<month_of>("month"),
    of_date<day_of>("day_of_month"),
    of_date<day_of_week>("day_of_week"),
    of_date<day_of_year>("day_of_year"),
    of_date<days_in_month>("days_in_month"),
    of_date<hour_of>("hour"),
    of_date<minute_of>("minute"),
    Function{"absent", "v", Way::absent},
    Function{.name = "label_join", .arguments = "vtt|t*", .way = Way::label_join, .keeps_name = true},
    Function{.name = "label_replace", .arguments = "vtttt", .way = Way::label_replace, .keeps_name = true},
    Function{.name = "sort", .arguments = "v", .way = Way::sort, .keeps_name = true},
    Function{.name = "sort_desc", .arguments = "v", .way = Way::sort_desc, .keeps_name = true},
    Function{.name = "timestamp", .arguments = "v", .way = Way::timestamp, .reads_clock = true},
    Function{"vector", "s", Way::vector},
    Function{.name = "pi", .way = Way::pi, .result = Type::scalar},
    Function{.name = "scalar", .arguments = "v", .way = Way::scalar, .result = Type::scalar},
    Function{.name = "time", .way = Way::time, .reads_clock = true, .result = Type::scalar},
};

}  // namespace

const Function* find_function(std::string_view name) {
  for (const std::span<const Function> table : {window_functions(), std::span<const Function>(functions)}) {
    if (const auto found = std::ranges::find(table, name, &Function::name); found != table.end())
      return &*found;
  }
  return nullptr;
}

}  // namespace grove::promql
