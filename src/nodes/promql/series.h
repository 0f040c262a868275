#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>
#include <cstdint>

#include "nodes/promql/labels.h"

namespace grove::promql {

// A length of time, or a time since 1970.
using Millis = std::int64_t;
// Times are at most this far from 1970, and lengths far shorter, so no sum that a query makes overflows.
inline constexpr Millis furthest_time = 1'000'000'000'000'000;

// Evenly spaced times.
struct Steps {
  Millis at(std::size_t index) const { return first + static_cast<Millis>(index) * length; }
  Millis last() const { return at(count - 1); }

  Millis first = 0;
  Millis length = 1;
  std::size_t count = 1;
  Millis end = last();  // As it was asked for, which may be after the last step.
};

struct Sample {
  Millis time = 0;
  double value = 0;
  double count = 1;  // For Need::mean, it may be the mean of so many.
};

// Stands where a series has no value. It is a NaN that no arithmetic on other numbers gives.
inline constexpr auto no_value = std::bit_cast<double>(std::uint64_t{0x7ff8'0000'dead'0001});
inline bool has_value(double value) {
  return std::bit_cast<std::uint64_t>(value) != std::bit_cast<std::uint64_t>(no_value);
}

struct Series {
  bool has_any() const { return std::ranges::any_of(values, has_value); }

  Labels labels;
  std::vector<double> values;  // One for each step.
};

// Takes the series of an expression one at a time, so that an aggregation never holds all that it adds up. It
// may change the series or move from it.
using SeriesSink = absl::FunctionRef<void(Series&)>;
// Evaluates an operand. No two of its series have the same labels, and each has a value.
using Operand = absl::FunctionRef<void(SeriesSink)>;

}  // namespace grove::promql
