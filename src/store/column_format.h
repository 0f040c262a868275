#pragma once

#include <array>

#include "model/moments/rice.h"

// What the encoder and the decoder of a column agree on.
namespace grove::store {

// How much of an error goes into the level and the slope of a prediction, in 256ths.
struct Gains {
  std::uint64_t level;
  std::uint64_t slope;
};
// Noise wants an average, a random walk the last value, and sums over minutes a line. Part of the format.
inline constexpr std::array<Gains, 8> predictors{
    {{256, 0}, {0, 0}, {24, 0}, {64, 0}, {128, 0}, {64, 4}, {192, 48}, {256, 192}}};

// Holt's linear smoothing. It is linear in the errors, so a decoder's loop carries only two additions.
class Prediction {
 public:
  Prediction(std::uint64_t first, Gains gains) : first_(first), gains_(gains) {}

  std::uint64_t next() const { return first_ + (static_cast<std::int64_t>(level_) >> 8); }
  std::uint64_t error_of(std::uint64_t value) const {
    return (value - first_) - (static_cast<std::int64_t>(level_) >> 8);
  }
  void learn(std::uint64_t error) {
    slope_ += error * gains_.slope;
    level_ += error * gains_.level + slope_;
  }
  // As one by one, with two additions for each.
  void learn(std::span<const std::uint64_t> errors) {
    std::uint64_t total = 0;
    std::uint64_t total_of_totals = 0;
#pragma GCC unroll 4
    for (const std::uint64_t error : errors) total_of_totals += total += error;
    level_ += total * gains_.level + errors.size() * slope_ + total_of_totals * gains_.slope;
    slope_ += total * gains_.slope;
  }

 private:
  std::uint64_t first_;
  Gains gains_;
  std::uint64_t level_ = 128;  // So that next() rounds to the nearest.
  std::uint64_t slope_ = 0;
};

// A Rice code has at most so many low bits.
inline constexpr unsigned max_low_bits = max_field_bits;

}  // namespace grove::store
