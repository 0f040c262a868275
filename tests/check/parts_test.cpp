#include <gtest/gtest.h>

#include "lab/check/census.h"
#include "lab/check/figures.h"

namespace grove::check {
namespace {

TEST(Census, GroupsByMetricAndTagsWithASensorsOwnWinning) {
  const Census census = take_census(R"({"group_by": ["floor"], "segments": [
      {"tags": {"floor": "1", "wing": "a"}, "sensors": [
          {"name": "t", "metric": "heat", "count": 2},
          {"name": "up", "metric": "heat", "tags": {"floor": "2"}},
          {"name": "rh", "metric": "damp"}]}]})");
  const SeriesKey heat = series_key("heat", {{"floor", "1"}});
  EXPECT_EQ(census, (Census{{"t.0", heat},
                            {"t.1", heat},
                            {"up", series_key("heat", {{"floor", "2"}})},
                            {"rh", series_key("damp", {{"floor", "1"}})}}));
  EXPECT_NE(census.at("up"), heat);
  EXPECT_NE(census.at("rh"), heat);
}

TEST(WaitHistogram, NeverUnderstatesAWaitAndIsClose) {
  for (Micros wait = 1; wait < 1000 * second; wait += wait / 7 + 1) {
    WaitHistogram waits;
    waits.add(wait, 1);
    EXPECT_GE(waits.quantile(0.5), wait);
    EXPECT_LE(waits.quantile(0.5), wait + wait / 64);
  }
}

TEST(WaitHistogram, RefusedReadingsAreInfiniteWaits) {
  WaitHistogram waits;
  EXPECT_EQ(waits.quantile(0.99), std::nullopt);
  waits.add(100, 990);
  waits.add(never, 10);
  EXPECT_EQ(waits.quantile(0.99), 100);
  WaitHistogram one_more;
  one_more.add(never, 1);
  waits += one_more;
  EXPECT_EQ(waits.quantile(0.99), never);
  EXPECT_TRUE(wait_ms(waits, 0.99).is_null());
}

TEST(Figures, TellsGrowthFromNoise) {
  EXPECT_TRUE(is_level(std::vector<double>{10, 12, 9, 11, 40, 10, 12, 11}, 1));
  EXPECT_FALSE(is_level(std::vector<double>{10, 11, 12, 13, 14, 15, 16, 17}, 1));
}

}  // namespace
}  // namespace grove::check
