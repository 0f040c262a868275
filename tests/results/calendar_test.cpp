#include "results/calendar.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

constexpr Micros minute = 60 * second;
constexpr Micros hour = 60 * minute;

Micros utc(int year, int month, int day) {
  return absl::ToUnixMicros(absl::FromCivil(absl::CivilDay(year, month, day), absl::UTCTimeZone()));
}

TEST(Calendar, ShortWindowsFollowTheZonesClocksAndCoverEachRoundOnce) {
  Calendar calendar;
  ASSERT_TRUE(absl::LoadTimeZone("America/Caracas", &calendar.zone));  // Half an hour on, on 1 May 2016.
  const Timeline timeline{nullptr, {}, utc(2016, 1, 1), minute};
  const RoundRange days{timeline.first_round_at(utc(2016, 4, 30)), timeline.first_round_at(utc(2016, 5, 3))};
  for (const Micros length : {hour, 20 * minute}) {
    std::size_t short_windows = 0;
    for (Round first = calendar.window_of(timeline, days.first, length).first; first < days.end;) {
      const RoundRange window = calendar.window_of(timeline, first, length);
      ASSERT_EQ(window.first, first);
      for (Round round = first; round < window.end; ++round)
        ASSERT_EQ(calendar.window_of(timeline, round, length), window);
      const auto start = absl::ToCivilMinute(absl::FromUnixMicros(timeline.start_of(first)), calendar.zone);
      ASSERT_EQ(start.minute() * minute % length, 0) << start;
      short_windows += window.size() * minute < static_cast<Round>(length) ? 1 : 0;
      first = window.end;
    }
    EXPECT_EQ(short_windows, 1);
  }
}

}  // namespace
}  // namespace grove
