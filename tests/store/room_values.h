#pragma once

#include <cmath>
#include <numbers>
#include <random>

#include "store/cells.h"

namespace grove::store {

// One series of the benchmarks' room values: each sensor has its own level, the series swings slowly, and
// each reading has fresh noise.
class RoomSeries {
 public:
  RoomSeries(std::mt19937_64& random, std::uint64_t steps, SensorId first_sensor, std::size_t sensors,
             bool has_extremes)
      : swing_(0.01 * steps),
        phase_(random() % swing_rounds),
        first_sensor_(first_sensor),
        has_extremes_(has_extremes) {
    std::uniform_real_distribution<double> level(0.36 * steps, 0.40 * steps);
    while (levels_.size() < sensors) levels_.push_back(std::llround(level(random)));
  }

  // Of the sensors that one of several loggers has.
  Cell draw(std::mt19937_64& random, Round round, std::size_t logger = 0, std::size_t loggers = 1) const {
    const auto swing = std::llround(
        swing_ * std::sin(2 * std::numbers::pi * ((round + phase_) % swing_rounds) / swing_rounds));
    Cell cell;
    std::uint64_t noise = random();  // Knuth's congruential steps are much quicker than `random`.
    for (std::size_t i = logger; i < levels_.size(); i += loggers) {
      noise = noise * 6364136223846793005 + 1442695040888963407;
      const std::uint64_t value = levels_[i] + swing + ((noise >> 32) * 15 >> 32) - 7;
      cell.sums += {.sum = value, .sum_squares = value * value, .count = 1};
      if (has_extremes_) cell.extremes.merge(Extremes::of(value, first_sensor_ + i));
    }
    return cell;
  }

 private:
  static constexpr Round swing_rounds = 24'000;

  double swing_;
  Round phase_;
  SensorId first_sensor_;
  bool has_extremes_;
  std::vector<std::int64_t> levels_;
};

}  // namespace grove::store
