#include "clients/gateway/leases/recent_readings.h"

#include <gtest/gtest.h>

namespace grove::gateway {
namespace {

TEST(RecentReadings, KnowsOnlyTheVeryReading) {
  RecentReadings recent;
  recent.add({1, 1000, 5});
  EXPECT_TRUE(recent.contains({1, 1000, 5}));
  EXPECT_FALSE(recent.contains({2, 1000, 5}));
  EXPECT_FALSE(recent.contains({1, 1001, 5}));
  EXPECT_FALSE(recent.contains({1, 1000, 6}));
}

TEST(RecentReadings, TheLatestSurviveARestartInBoundedNotes) {
  constexpr Micros kept = RecentReadings::min_kept;
  constexpr Micros total = 5 * kept;
  RecentReadings recent;
  std::vector<Bytes> notes;
  for (Micros time = 1; time <= total; ++time) {
    recent.add({1, time, 5});
    if (time % 1000 != 0) continue;
    InputNote note = recent.take_note().value_or(InputNote{});
    if (note.replaces) notes.clear();
    notes.push_back(std::move(note.bytes));
    ASSERT_TRUE(recent.contains({1, time, 5}));
  }
  recent.restore(notes);
  EXPECT_FALSE(recent.take_note());
  for (Micros time = total; time > total - kept; --time) ASSERT_TRUE(recent.contains({1, time, 5}));
  EXPECT_FALSE(recent.contains({1, total - 2 * kept, 5}));
}

}  // namespace
}  // namespace grove::gateway
