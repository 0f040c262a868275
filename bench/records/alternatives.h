#pragma once

#include <array>
#include <numeric>
#include <vector>

#include "model/moments/forecast.h"

// The predictors and coders that were compared. A predictor turns numbers into errors, and a coder returns
// the bytes that a list of errors takes.
namespace grove::alternatives {

using Numbers = std::vector<std::int64_t>;

inline Numbers less_previous(const Numbers& numbers) {
  Numbers errors(numbers.size());
  std::adjacent_difference(numbers.begin(), numbers.end(), errors.begin());
  return errors;
}

inline Numbers less_line(const Numbers& numbers) { return less_previous(less_previous(numbers)); }

inline Numbers less_fixed_average(const Numbers& numbers) {
  Numbers errors;
  std::int64_t eight_times = 8 * numbers.front();
  for (const std::int64_t number : numbers) eight_times += errors.emplace_back(number - eight_times / 8);
  return errors;
}

inline Numbers less_forecast(const Numbers& numbers) {
  Numbers errors;
  Forecast forecast;
  for (const std::int64_t number : numbers)
    forecast.learn(errors.emplace_back(number - static_cast<std::int64_t>(forecast.predicted())),
                   Forecast::steady);
  return errors;
}

inline std::size_t rice(const Numbers& errors, Bytes& buffer) {
  CodeWriter out(buffer);
  RiceScale scale;
  for (const std::int64_t error : errors) out.put(zigzag(error), scale);
  return out.bytes().size();
}

// The quotient in Elias gamma instead of unary, which is kinder to outliers.
inline std::size_t exp_golomb(const Numbers& errors, Bytes& buffer) {
  CodeWriter out(buffer);
  RiceScale scale;
  for (const std::int64_t error : errors) {
    const std::uint64_t code = zigzag(error) + (std::uint64_t{1} << scale.parameter());
    const unsigned bits = std::bit_width(code) - 1;
    out.put(std::uint64_t{1} << (bits - scale.parameter()), bits - scale.parameter() + 1);
    out.put(code & low_mask(bits), bits);
    scale.add(zigzag(error));
  }
  return out.bytes().size();
}

// Sixteen at a time in the width of the largest, as vector code would.
inline std::size_t packed(const Numbers& errors, Bytes& buffer) {
  CodeWriter out(buffer);
  for (std::size_t first = 0; first < errors.size(); first += 16) {
    const auto group = std::span(errors).subspan(first, std::min<std::size_t>(16, errors.size() - first));
    std::uint64_t all = 0;
    for (const std::int64_t error : group) all |= zigzag(error);
    const unsigned width = std::bit_width(all);
    out.put(width, rice_width_bits);
    for (const std::int64_t error : group) out.put(zigzag(error), width);
  }
  return out.bytes().size();
}

// The same codes in quarter steps, with their unary part through an adaptive binary arithmetic coder.
inline std::size_t arithmetic(const Numbers& errors, Bytes& buffer) {
  CodeWriter out(buffer);
  RiceScale scale;
  std::array<std::uint32_t, 48> chances_of_more;  // Of 4096.
  chances_of_more.fill(3000);
  std::uint32_t low = 0;
  std::uint32_t high = ~low;
  const auto put = [&](std::size_t place, bool more) {
    std::uint32_t& chance = chances_of_more[place];
    const std::uint32_t middle = low + (high - low) / 4096 * chance;
    (more ? high : low) = more ? middle : middle + 1;
    chance = more ? chance + (4096 - chance) / 64 : chance - chance / 64;
    for (; (low ^ high) >> 24 == 0; low <<= 8, high = high << 8 | 255) out.put(high >> 24, 8);
    return more;
  };
  for (const std::int64_t error : errors) {
    const std::uint64_t code = zigzag(error);
    const unsigned low_bits = std::max(scale.parameter(), 2U) - 2;
    std::size_t place = 0;
    while (place < chances_of_more.size() && put(place, code >> low_bits > place)) ++place;
    if (place < chances_of_more.size()) out.put(code & low_mask(low_bits), low_bits);
    if (place == chances_of_more.size()) out.put_rice(code, low_bits + 6);
    scale.add(code);
  }
  return out.bytes().size() + sizeof high;
}

}  // namespace grove::alternatives
