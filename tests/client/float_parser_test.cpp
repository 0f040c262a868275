#include "clients/client/float_parser.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>

namespace grove {
namespace {

Metric metric_of(std::string_view fields) {
  return parse_campus(fmt::format(R"({{"name": "c", "metrics": [{{"name": "m", {}}}], "collector": "c",
      "relays": ["r"], "links": [{{"a": "r", "b": "c", "mbps": 1}}],
      "segments": [{{"name": "s", "relays": ["r"], "mbps": 1, "sensors": [{{"name": "a", "metric": "m"}}]}}]}})",
                                  fields))
      .metrics.front();
}

template <class Float>
void expect_as_text(const FloatParser& parser, double near) {
  auto value = static_cast<Float>(near);
  for (int down = 0; down < 3; ++down) value = std::nextafter(value, -std::numeric_limits<Float>::infinity());
  for (int up = 0; up < 7; ++up, value = std::nextafter(value, std::numeric_limits<Float>::infinity())) {
    const std::string text = fmt::format("{}", value);
    const ParsedValue quick = parser.parse(value);
    const ParsedValue exact = parser.parse(text);
    ASSERT_EQ(std::tie(quick.steps, quick.refusal), std::tie(exact.steps, exact.refusal)) << text;
  }
}

TEST(FloatParser, AgreesWithThePrintedDecimalAtTiesCodesAndEnds) {
  std::mt19937_64 random(1);
  for (const char* fields :
       {R"("min": -40, "max": 125, "resolution": 0.01, "error_codes": [85, 99.905, -3276.8])",
        R"("min": -0.75, "max": 99.4, "resolution": 0.5)",
        R"("min": 1000000, "max": 1000001, "resolution": 0.000001)",
        R"("min": -3e-20, "max": 3e-20, "resolution": 3e-24)", R"("min": 0, "max": 1e13, "resolution": 0.7)",
        R"("min": 0, "max": 9007199254740992, "resolution": 1)"}) {
    SCOPED_TRACE(fields);
    const Metric metric = metric_of(fields);
    const FloatParser parser(metric);
    std::vector<double> values = {0, 85, 99.905, -3276.8, to_double(metric.max), INFINITY, NAN};
    const auto add_quarters_around = [&](std::uint64_t step) {
      for (int quarters = -4; quarters <= 4; ++quarters)
        values.push_back(to_double(value_of(metric, step)) + quarters * to_double(metric.resolution) / 4);
    };
    add_quarters_around(0);
    add_quarters_around(metric.steps);
    for (int draw = 0; draw < 500; ++draw) {
      add_quarters_around(random() % metric.steps);
      values.push_back(std::bit_cast<double>(random()));
    }
    for (const double value : values) {
      expect_as_text<double>(parser, value);
      expect_as_text<float>(parser, value);
    }
  }
}

}  // namespace
}  // namespace grove
