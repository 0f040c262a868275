// Times the conversions between text and steps on one core, beside the plainer ways of doing the same.
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <cstdlib>
#include <random>

#include "model/campus/exact_sums.h"
#include "model/campus/value_parser.h"

namespace grove {
namespace {

constexpr std::size_t trials = 1'000'000;
const Metric temperature{.min = {-40}, .resolution = {1, 2}, .steps = 16'500, .max = {125}};

// `work` returns a number that depends on its result, so that none of it is optimised away.
template <class Work>
void time_of(std::string_view name, Work work) {
  const auto start = std::chrono::steady_clock::now();
  double check = 0;
  for (std::size_t trial = 0; trial < trials; ++trial) check += work(trial);
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  fmt::print("{:<44}{:7.2f} million/s  (check {:.0f})\n", name, trials / taken.count() / 1e6, check);
}

void time_parsing(std::mt19937_64& random) {
  std::vector<std::string> short_texts;
  std::vector<std::string> long_texts;
  for (std::size_t trial = 0; trial < trials; ++trial) {
    const Decimal value = value_of(temperature, random() % temperature.steps);
    short_texts.push_back(to_string(value));
    long_texts.push_back(fmt::format("{:.16e}", to_double(value)));
  }
  const auto through_double = [](const std::string& text) {
    return std::nearbyint((std::strtod(text.c_str(), nullptr) + 40) * 100);
  };
  const ValueParser parser(temperature);
  time_of("parse 21.50", [&](std::size_t trial) { return parser.parse(short_texts[trial]).steps; });
  time_of("parse 2.1500000000000000e+01",
          [&](std::size_t trial) { return parser.parse(long_texts[trial]).steps; });
  time_of("parse 21.50 through a double",
          [&](std::size_t trial) { return through_double(short_texts[trial]); });
  std::uint64_t wrong = 0;
  for (std::uint64_t step = 0; step < temperature.steps; ++step) {
    const std::string tie = to_string({value_of(temperature, step).units * 10 + 5, 3});
    wrong += static_cast<std::uint64_t>(through_double(tie)) != step + step % 2 ? 1 : 0;
  }
  fmt::print("a double rounds {} of {} ties to the odd step\n", wrong, temperature.steps);
}

void time_results(std::mt19937_64& random) {
  std::vector<StepSums> rows(trials, {.count = 24});
  for (StepSums& row : rows) {
    for (std::uint64_t reading = 0; reading < row.count; ++reading) {
      const Uint128 steps = random() % temperature.steps;
      row.sum += steps;
      row.sum_squares += steps * steps;
    }
  }
  const UnitConverter converter(temperature);
  std::string text;
  time_of("sums and statistics, in 128 bits", [&](std::size_t trial) {
    text.clear();
    converter.append_sum(text, rows[trial]);
    converter.append_sum_squares(text, rows[trial]);
    return text.size() + *converter.statistics(rows[trial]).variance;
  });
  time_of("sums and statistics, in big integers", [&](std::size_t trial) {
    const ExactSums sums(temperature, rows[trial].count, rows[trial].sum, rows[trial].sum_squares);
    return sums.sum().size() + sums.sum_squares().size() + *sums.statistics().variance;
  });
}

}  // namespace
}  // namespace grove

int main() try {
  std::mt19937_64 random(1);
  grove::time_parsing(random);
  grove::time_results(random);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
