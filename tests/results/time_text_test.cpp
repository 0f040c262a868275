#include <gtest/gtest.h>

#include <random>

#include "results/row_writer.h"

namespace grove {
namespace {

TEST(TimeText, IsWhatAbseilWritesInAnyZoneAndYear) {
  std::vector zones{absl::FixedTimeZone(-30), absl::FixedTimeZone(-9 * 3600 - 1800)};
  for (const char* name : {"Europe/London", "America/St_Johns", "Africa/Monrovia", "Pacific/Kiritimati"})
    ASSERT_TRUE(absl::LoadTimeZone(name, &zones.emplace_back())) << name;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    const auto time = static_cast<Micros>(random() % (253'402'300'800 * second) >> random() % 20);
    const absl::Time instant = absl::FromUnixMicros(time);
    ASSERT_EQ(time_text(time), absl::FormatTime("%Y-%m-%d%ET%H:%M:%E3SZ", instant, absl::UTCTimeZone()));
    for (const absl::TimeZone zone : zones)
      ASSERT_EQ(time_text(time, zone), absl::FormatTime("%Y-%m-%d%ET%H:%M:%E3S%Ez", instant, zone));
  }
}

}  // namespace
}  // namespace grove
