#include <gtest/gtest.h>

#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {
namespace {

TEST(Milestones, StayFewAndDropNothingEarlyAndLittleLate) {
  constexpr Micros now = 400 * day;
  Manifest manifest;
  for (Micros time = 0; time <= now; time += 20 * minute)
    manifest.add_milestone({time, static_cast<Round>(time)});
  EXPECT_LT(manifest.milestones.size(), 600);
  for (Micros age = hour; age < now / 2; age += age / 7) {
    const auto present = static_cast<Micros>(manifest.present_before(now - age));
    EXPECT_LE(present, now - age);
    EXPECT_GE(present, now - age - age / 20 - 20 * minute);
  }
}

TEST(Milestones, MakeNoRoundOldByAClockThatWasSetBack) {
  Manifest manifest;
  for (Round round = 1; round < 2000; ++round)
    manifest.add_milestone({round / 100 == 5 ? 0 : day + static_cast<Micros>(round) * minute, round});
  for (Round round = 1; round < 2000; ++round)
    ASSERT_LT(manifest.present_before(day + static_cast<Micros>(round) * minute),
              round < 500 ? round : std::max<Round>(round, 600));
}

TEST(Store, SealsWhenIdleAsTheNextEntryWould) {
  std::array<MemoryFolder, 2> folders;
  for (const bool waits : {false, true}) {
    Store store(folders[waits]);
    LogIndex index = 0;
    for (const Micros time : {day, day + minute, day + 2 * minute, day + hour, day + hour + second}) {
      if (waits) store.seal_if_idle(time);
      EXPECT_EQ(store.sealed() == 3, waits && index == 3);
      ASSERT_TRUE(store.append({++index, time}, [&](Batch& batch) { batch.add(0, index, {{.count = 1}}); }));
      settle(store);
    }
  }
  EXPECT_EQ(folders[0].list(), folders[1].list());
}

TEST(Milestones, RetentionGoesOnAfterAClockHasBeenFarAhead) {
  Manifest manifest;
  const auto time_of = [](Round round) { return day + static_cast<Micros>(round) * minute; };
  for (Round round = 1; round <= 1000; ++round)
    manifest.add_milestone({time_of(round) + (round == 100 ? 365 * day : 0), round});
  const Round present = manifest.present_before(time_of(900), time_of(1000));
  EXPECT_LT(present, 900);
  EXPECT_GT(present, 890);
}

}  // namespace
}  // namespace grove::store
