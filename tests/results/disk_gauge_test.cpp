#include "results/disk_gauge.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

constexpr Micros hour = 3600 * second;
constexpr std::uint64_t capacity = 1'000'000'000;

// Two hours of 10 kB a second, of which 10 bytes are minutes, after a backlog that came at once.
DiskOutlook outlook_with(const store::Retention& retention) {
  DiskGauge gauge;
  DiskOutlook outlook = gauge.add(0, {0, capacity}, retention);
  EXPECT_FALSE(outlook.growth_bytes_per_s || outlook.full_in);
  for (std::uint64_t time_s = 60; time_s <= 7200; time_s += 60) {
    const std::uint64_t used = 208'000'000 + 10'000 * time_s;
    outlook =
        gauge.add(static_cast<Micros>(time_s) * second, {used, capacity - used, 10 * time_s}, retention);
  }
  return outlook;
}

TEST(DiskGauge, ForecastsFromTheLastHour) {
  EXPECT_EQ(outlook_with({}).growth_bytes_per_s, 10'000);
  EXPECT_EQ(outlook_with({}).full_in, 20 * hour);
}

TEST(DiskGauge, CountsOnlyTheMinutesIfTheRetainedRoundsFit) {
  // The rounds will take 432 MB and some more, and the minutes 36 kB an hour of the rest.
  EXPECT_GT(outlook_with({12 * hour}).full_in, 12'000 * hour);
  EXPECT_LT(outlook_with({12 * hour}).full_in, 15'778 * hour);
  EXPECT_TRUE(outlook_with({12 * hour}).levels_off);
  EXPECT_EQ(outlook_with({24 * hour}).full_in, 20 * hour);
}

TEST(DiskGauge, IsNeverFullIfTheRetainedMinutesFitToo) {
  EXPECT_EQ(outlook_with({12 * hour, 1000 * hour}).full_in, std::nullopt);
  EXPECT_EQ(outlook_with({12 * hour, 20'000 * hour}).full_in, outlook_with({12 * hour}).full_in);
}

TEST(DiskGauge, ABacklogIsKeptForAWholeRetention) {
  DiskGauge gauge;
  gauge.add(0, {800, 200}, {3 * hour});
  EXPECT_EQ(gauge.add(hour, {900, 100}, {3 * hour}).full_in, hour);
}

TEST(DiskGauge, ADiskThatEmptiesIsNeverFull) {
  DiskGauge gauge;
  gauge.add(0, {500, 500}, {});
  EXPECT_EQ(gauge.add(hour, {400, 600}, {}).full_in, std::nullopt);
}

}  // namespace
}  // namespace grove
