#pragma once

#include <cstdint>

#include "base/units.h"

namespace grove::check {

// The SplitMix64 finalizer: a bijection whose outputs for successive counters look independent.
// It takes a number, or a vector of them.
template <class Bits>
[[gnu::always_inline]] constexpr void scramble_in_place(Bits& bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  bits ^= bits >> 31;
}

// How far `position` lies from the key of a sequence.
constexpr std::uint64_t spaced(std::uint64_t position) { return (position + 1) * 0x9e3779b97f4a7c15; }

// The number at `position` of the random sequence that `key` names.
constexpr std::uint64_t random_at(std::uint64_t key, std::uint64_t position) {
  std::uint64_t bits = key + spaced(position);
  scramble_in_place(bits);
  return bits;
}

// Names a series by its metric and group, so the product's numbering is never trusted.
using SeriesKey = std::uint64_t;

// Some readings of one series in one round, in steps.
struct Sums {
  std::uint64_t count = 0;
  Uint128 sum = 0;
  Uint128 sum_squares = 0;

  void add(std::uint64_t reading) {
    ++count;
    sum += reading;
    sum_squares += Uint128{reading} * reading;
  }
};

// A weighted total of sums, modulo 2^128. It is linear, so the fingerprints of all sources add up to that
// of the merged results. Weights are odd, so one wrong number always changes it; they differ for each
// round, series and field, so several wrong numbers cancel only by a chance of about 2^-63.
struct Fingerprint {
  std::uint64_t readings = 0;
  Uint128 digest = 0;

  void add(Round round, SeriesKey series, const Sums& sums) {
    const std::uint64_t key = random_at(series, round);
    readings += sums.count;
    digest += Uint128{sums.count} * (key | 1) + sums.sum * (random_at(key, 0) | 1) +
              sums.sum_squares * (random_at(key, 1) | 1);
  }
  Fingerprint& operator+=(const Fingerprint& other) {
    readings += other.readings;
    digest += other.digest;
    return *this;
  }
  Fingerprint operator-() const { return {-readings, -digest}; }
  bool operator==(const Fingerprint&) const = default;
};

}  // namespace grove::check
