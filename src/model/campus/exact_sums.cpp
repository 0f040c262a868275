#include "model/campus/exact_sums.h"

#include <cmath>

#include "model/campus/value_parser.h"

namespace grove {
namespace {

std::string decimal_text(const BigInteger& units, std::uint32_t scale) {
  std::string text;
  append_digits(text, units < 0, BigInteger(abs(units)).str(), scale);
  return text;
}

double nearest_double(const BigInteger& numerator, const BigInteger& denominator) {
  if (numerator == 0) return 0;
  // A quotient of 62 or 63 bits, whose last bit says whether anything remains, rounds as the true one does.
  const BigInteger magnitude = abs(numerator);
  const int shift = 62 + static_cast<int>(msb(denominator)) - static_cast<int>(msb(magnitude));
  BigInteger quotient;
  BigInteger remainder;
  divide_qr(BigInteger(magnitude << std::max(shift, 0)), BigInteger(denominator << std::max(-shift, 0)),
            quotient, remainder);
  const std::uint64_t bits = quotient.convert_to<std::uint64_t>() | (remainder != 0 ? 1U : 0U);
  return std::ldexp(static_cast<double>(bits), -shift) * numerator.sign();
}

}  // namespace

ExactSums::ExactSums(const Metric& metric, const BigInteger& count, const BigInteger& sum,
                     const BigInteger& sum_squares)
    : scale_(value_of(metric, 0).scale), count_(count) {
  const BigInteger min = value_of(metric, 0).units;
  const BigInteger step = value_of(metric, 1).units - min;
  sum_ = count * min + step * sum;
  sum_squares_ = (sum_ + step * sum) * min + step * step * sum_squares;
}

void ExactSums::raise_scale(std::uint32_t scale) {
  if (scale <= scale_) return;
  const BigInteger factor = power_of_ten(scale - scale_);
  sum_ *= factor;
  sum_squares_ *= factor * factor;
  scale_ = scale;
}

ExactSums& ExactSums::operator+=(const ExactSums& other) {
  ExactSums added = other;
  added.raise_scale(scale_);
  raise_scale(added.scale_);
  count_ += added.count_;
  sum_ += added.sum_;
  sum_squares_ += added.sum_squares_;
  return *this;
}

std::string ExactSums::sum() const { return decimal_text(sum_, scale_); }

std::string ExactSums::sum_squares() const { return decimal_text(sum_squares_, 2 * scale_); }

Statistics ExactSums::statistics() const {
  if (count_ == 0) return {};
  const BigInteger unit = power_of_ten(scale_);
  const BigInteger deviations = count_ * sum_squares_ - sum_ * sum_;
  const BigInteger divisor = count_ * unit * unit;
  Statistics statistics{
      nearest_double(sum_, count_ * unit), nearest_double(deviations, divisor * count_), {}};
  if (count_ > 1) statistics.sample_variance = nearest_double(deviations, divisor * (count_ - 1));
  return statistics;
}

}  // namespace grove
