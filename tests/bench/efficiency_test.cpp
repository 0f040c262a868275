#include "lab/bench/efficiency.h"

#include <gmock/gmock.h>

#include "lab/bench/rate.h"

namespace grove::bench {
namespace {

// In the model a reading takes 16 bits, and a record 8 + 24 + 32.
constexpr const char* line_campus = R"({
  "name": "line", "collector": "hub", "relays": ["near", "far"],
  "metrics": [{"name": "t", "unit": "K", "min": 0, "max": 10000, "resolution": 1}],
  "links": [{"a": "hub", "b": "near", "mbps": 0.064}, {"a": "near", "b": "far", "mbps": 0.128}],
  "segments": [{"name": "bus", "relays": ["far"], "mbps": 0.8,
                "sensors": [{"name": "t", "metric": "t", "count": 10}]}]})";

TEST(Efficiency, TheBoundFollowsTheSizesOnWhicheverLinkThenLimits) {
  const Campus campus = parse_campus(line_campus);
  EXPECT_NEAR(bound_of(campus), 1000, 2);
  EXPECT_NEAR(*bound_at_sizes(campus, {.record_bits = {32, 16}, .reading_bits = {16}}), 2000, 4);
  EXPECT_NEAR(*bound_at_sizes(campus, {.record_bits = {16, 40}, .reading_bits = {16}}), 3200, 7);
  EXPECT_NEAR(*bound_at_sizes(campus, {.record_bits = {4, 4}, .reading_bits = {10}}), 8000, 16);
}

TEST(Efficiency, WhatWasNotMeasuredTakesTheMeanOfItsKind) {
  const Campus campus = parse_campus(line_campus);
  EXPECT_NEAR(*bound_at_sizes(campus, {.record_bits = {0, 32}}), 2000, 4);
  EXPECT_EQ(bound_at_sizes(campus, {.record_bits = {0, 0}}), std::nullopt);
}

}  // namespace
}  // namespace grove::bench
