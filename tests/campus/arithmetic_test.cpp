#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <random>

#include "model/campus/exact_sums.h"
#include "model/campus/numbering.h"
#include "model/campus/value_parser.h"

namespace grove {
namespace {

// The reference: a fraction of big integers that is never reduced.
struct Fraction {
  BigInteger top;
  BigInteger bottom = 1;

  Fraction operator+(const Fraction& other) const {
    if (bottom == other.bottom) return {top + other.top, bottom};
    return {top * other.bottom + other.top * bottom, bottom * other.bottom};
  }
  Fraction operator-(const Fraction& other) const { return *this + Fraction{-other.top, other.bottom}; }
  Fraction operator*(const Fraction& other) const { return {top * other.top, bottom * other.bottom}; }
  bool operator==(const Fraction& other) const { return top * other.bottom == other.top * bottom; }
  bool operator<=(const Fraction& other) const { return top * other.bottom <= other.top * bottom; }
};

Fraction fraction_of(std::string_view plain) {
  Fraction value;
  for (const char digit : plain) {
    if (digit >= '0') value.top = value.top * 10 + (digit - '0');
  }
  for (std::size_t at = plain.find('.'); at < plain.size() - 1; ++at) value.bottom *= 10;
  if (plain[0] == '-') value.top *= -1;
  return value;
}

Fraction fraction_of(double number) {
  int exponent = 0;
  const BigInteger mantissa = static_cast<std::int64_t>(std::ldexp(std::frexp(number, &exponent), 53));
  const BigInteger power = BigInteger(1) << std::abs(exponent - 53);
  return exponent >= 53 ? Fraction{mantissa * power} : Fraction{mantissa, power};
}

bool is_nearest(double number, const Fraction& exact) {
  const auto halfway_to = [&](double side) {
    return (fraction_of(number) + fraction_of(std::nextafter(number, side))) * Fraction{1, 2};
  };
  return halfway_to(-INFINITY) <= exact && exact <= halfway_to(INFINITY);
}

Metric metric_of(std::string_view min, std::string_view max, std::string_view resolution) {
  Metric metric{
      .min = *parse_decimal(min), .resolution = *parse_decimal(resolution), .max = *parse_decimal(max)};
  metric.steps = count_steps(metric.min, metric.max, metric.resolution);
  return metric;
}

// Small numbers are as likely as large ones.
std::uint64_t any_size(std::mt19937_64& random, unsigned bits) { return random() >> (63 - random() % bits); }

Metric any_metric(std::mt19937_64& random) {
  const auto scale = static_cast<std::uint32_t>(random() % 2 == 0 ? random() % 4 : random() % 25);
  const Int128 min = Int128{any_size(random, 63)} * any_size(random, 8) * (random() % 2 == 0 ? 1 : -1);
  const Int128 step = any_size(random, 30) + 1;
  return metric_of(to_string({min, scale}), to_string({min + step * (any_size(random, 53) + 1), scale}),
                   to_string({step, scale}));
}

const Metric temperature = metric_of("-40", "125", "0.01");

std::string outcome(const Metric& metric, std::string_view text) {
  const ParsedValue parsed = ValueParser(metric).parse(text);
  return parsed.refusal ? std::string(to_string(*parsed.refusal)) : to_string(value_of(metric, parsed.steps));
}

TEST(ValueParser, ReadsNumbersAsPeopleAndProgramsWriteThem) {
  const std::pair<std::string, std::string> cases[] = {{"21.5", "21.50"},
                                                       {" +21. ", "21.00"},
                                                       {"-.5", "-0.50"},
                                                       {"-0", "0.00"},
                                                       {"\u22123", "-3.00"},
                                                       {"6.2500000000000000e+00", "6.25"},
                                                       {"2150E-2", "21.50"},
                                                       {"19.199999999999999", "19.20"},
                                                       {"0.005", "0.00"},
                                                       {"0.015", "0.02"},
                                                       {"-0.005", "0.00"},
                                                       {"-0.015", "-0.02"},
                                                       {"0.005" + std::string(500, '0') + "1", "0.01"},
                                                       {"1e-99999999999999999999", "0.00"},
                                                       {"0e999999999999", "0.00"},
                                                       {"125.005", "125.00"},
                                                       {"-40.005", "-40.00"}};
  for (const auto& [text, value] : cases) EXPECT_EQ(outcome(temperature, text), value) << text;
  for (const char* text : {"", "-", ".", "NaN", "inf", "1.2.3", "1e", "0x10", "12 C", "--1", "+-1", "1,5"}) {
    EXPECT_EQ(outcome(temperature, text), "refused:not_a_number") << text;
  }
  for (const char* text :
       {"-3276.8", "125.0051", "-40.0051", "1e400", "-1e99999999999999999999", "18446744073709551616"}) {
    EXPECT_EQ(outcome(temperature, text), "refused:out_of_range") << text;
  }
  EXPECT_EQ(outcome(metric_of("0", "1", "0.6"), "1"), "0.6");
}

TEST(ValueParser, ErrorCodesMatchThroughFloatNoiseButNotTheirNeighbours) {
  Metric metric = metric_of("-40", "125", "0.1");
  metric.error_codes = {{85, 0}, {999, 1}, {-127, 0}, {0, 0}};
  for (const char* text : {"85", "85.00", "8.5e1", "99.900002", "99.900000000000006", "-127", "0.0"}) {
    EXPECT_EQ(outcome(metric, text), "refused:error_code") << text;
  }
  EXPECT_EQ(outcome(metric, "85.01"), "85.0");
  EXPECT_EQ(outcome(metric, "0.01"), "0.0");
}

RC_GTEST_PROP(ValueParser, GivesTheNearestStepAndTheEvenOneOnATie, (std::uint64_t seed)) {
  std::mt19937_64 random(seed);
  for (int trial = 0; trial < 200; ++trial) {
    const Metric metric = any_metric(random);
    const Decimal near =
        value_of(metric, random() % 4 == 0 ? metric.steps * (random() % 2) : random() % (metric.steps + 1));
    const Int128 step = value_of(metric, 1).units - value_of(metric, 0).units;
    std::string text =
        to_string({near.units * 10 + step * (static_cast<int>(random() % 15) - 7), near.scale + 1});
    if (random() % 3 == 0) text += std::string(random() % 30, '0') + std::to_string(random() % 2);

    const Fraction resolution = fraction_of(to_string(metric.resolution));
    const Fraction shifted = (fraction_of(text) - fraction_of(to_string(metric.min))) *
                                 Fraction{resolution.bottom, resolution.top} +
                             Fraction{1, 2};
    BigInteger nearest = shifted.top / shifted.bottom;
    if (shifted.top % shifted.bottom == 0) nearest -= nearest % 2;

    const ParsedValue parsed = ValueParser(metric).parse(text);
    const bool in_range = shifted.top >= 0 && nearest <= metric.steps;
    RC_ASSERT(parsed.refusal.has_value() != in_range);
    RC_ASSERT(!in_range || parsed.steps == nearest.convert_to<std::uint64_t>());
  }
}

TEST(Statistics, EqualReadingsHaveNoVarianceAndTooFewHaveNoStatistic) {
  const UnitConverter converter(temperature);
  const Uint128 steps = ValueParser(temperature).parse("22.1").steps;
  const Statistics three = converter.statistics({3, 3 * steps, 3 * steps * steps});
  EXPECT_EQ(three.mean, 22.1);
  EXPECT_EQ(three.variance, 0.0);
  EXPECT_EQ(three.sample_variance, 0.0);
  EXPECT_EQ(converter.statistics({1, steps, steps * steps}).sample_variance, std::nullopt);
  EXPECT_EQ(converter.statistics({}).mean, std::nullopt);
  std::string text;
  converter.append_sum(text, {2, 6100 + 6150, 6100 * 6100 + 6150 * 6150});
  converter.append_sum_squares(text += ' ', {2, 6100 + 6150, 6100 * 6100 + 6150 * 6150});
  EXPECT_EQ(text, "42.50 903.2500");
}

RC_GTEST_PROP(Statistics, SumsAreExactAndStatisticsAreTheNearestDoubles, (std::uint64_t seed)) {
  std::mt19937_64 random(seed);
  for (int trial = 0; trial < 100; ++trial) {
    const Metric metric = any_metric(random);
    StepSums sums;
    Fraction sum;
    Fraction sum_squares;
    for (int values = 0; values < 3; ++values) {
      const std::uint64_t repeats = any_size(random, 20) + 1;
      const std::uint64_t steps = random() % 4 == 0 ? metric.steps : random() % (metric.steps + 1);
      sums = {sums.count + repeats, sums.sum + Uint128{steps} * repeats,
              sums.sum_squares + Uint128{steps} * steps * repeats};
      const Fraction value =
          fraction_of(to_string(metric.min)) + fraction_of(to_string(metric.resolution)) * Fraction{steps};
      sum = sum + value * Fraction{repeats};
      sum_squares = sum_squares + value * value * Fraction{repeats};
    }
    const UnitConverter converter(metric);
    std::string sum_text;
    std::string squares_text;
    converter.append_sum(sum_text, sums);
    converter.append_sum_squares(squares_text, sums);
    const bool sums_exact = fraction_of(sum_text) == sum && fraction_of(squares_text) == sum_squares;
    RC_ASSERT(sums_exact);

    const Statistics statistics = converter.statistics(sums);
    const Fraction deviations = sum_squares - sum * sum * Fraction{1, sums.count};
    RC_ASSERT(is_nearest(*statistics.mean, sum * Fraction{1, sums.count}));
    RC_ASSERT(is_nearest(*statistics.variance, deviations * Fraction{1, sums.count}));
    RC_ASSERT(is_nearest(*statistics.sample_variance, deviations * Fraction{1, sums.count - 1}));
  }
}

// Small sums take a quicker way, which must end where doubles stop being exact.
TEST(UnitConverter, GivesTheStatisticsOfExactSumsOnBothSidesOf53Bits) {
  std::mt19937_64 random(1);
  for (const Metric& metric : {temperature, metric_of("0", "4000000000", "1"),
                               metric_of("-3000", "3000", "0.003"), metric_of("0", "1", "0.0000001")}) {
    const UnitConverter converter(metric);
    for (int trial = 0; trial < 5000; ++trial) {
      StepSums sums;
      const std::uint64_t most_steps = (metric.steps >> random() % 16) + 1;
      for (int values = 0; values < 2; ++values) {
        const std::uint64_t repeats = any_size(random, 28) + 1 - values;
        const Uint128 steps = random() % most_steps;
        sums = {sums.count + repeats, sums.sum + steps * repeats, sums.sum_squares + steps * steps * repeats};
      }
      const Statistics quick = converter.statistics(sums);
      const Statistics exact = ExactSums(metric, sums.count, sums.sum, sums.sum_squares).statistics();
      ASSERT_EQ(std::tie(quick.mean, quick.variance, quick.sample_variance),
                std::tie(exact.mean, exact.variance, exact.sample_variance));
    }
  }
}

TEST(ExactSums, AddsAcrossDefinitionsAndPast128Bits) {
  ExactSums sums(metric_of("0", "100", "1"), 1, 20, 400);
  sums += ExactSums(temperature, 1, 6150, 6150 * 6150);
  EXPECT_EQ(sums.sum(), "41.50");
  EXPECT_EQ(sums.sum_squares(), "862.2500");
  EXPECT_EQ(sums.statistics().variance, 0.5625);

  const BigInteger count = BigInteger(1) << 70;
  const ExactSums wide(metric_of("0", "9007199254740992", "1"), count, count << 53, count << 106);
  EXPECT_EQ(wide.sum_squares(), BigInteger(BigInteger(1) << 176).str());
  EXPECT_EQ(wide.statistics().mean, 0x1p53);
  EXPECT_EQ(wide.statistics().variance, 0.0);
}

}  // namespace
}  // namespace grove
