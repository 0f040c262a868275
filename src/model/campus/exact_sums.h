#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <cstdint>
#include <string>

#include "model/campus/campus.h"
#include "model/campus/statistics.h"

namespace grove {

using BigInteger = boost::multiprecision::cpp_int;

// Count, sum and sum of squares of any size, in a metric's unit: for roll-ups over long windows.
// Adding in steps first, and converting once, is much faster than adding many of these.
class ExactSums {
 public:
  ExactSums() = default;
  // From sums in steps above the metric's min.
  ExactSums(const Metric& metric, const BigInteger& count, const BigInteger& sum,
            const BigInteger& sum_squares);

  // The two may come from different definitions of a metric. The result has the finer one's decimals.
  ExactSums& operator+=(const ExactSums& other);

  const BigInteger& count() const { return count_; }
  std::string sum() const;
  std::string sum_squares() const;
  Statistics statistics() const;

 private:
  void raise_scale(std::uint32_t scale);

  std::uint32_t scale_ = 0;
  BigInteger count_;
  BigInteger sum_;          // In units of 10^-scale_.
  BigInteger sum_squares_;  // In those units squared.
};

}  // namespace grove
