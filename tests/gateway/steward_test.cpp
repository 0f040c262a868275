#include "gateway/admission/steward.h"

#include <gtest/gtest.h>

#include "campus/two_floors.h"
#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

Instant at(Micros steady) { return {steady, 1'800'000'000 * second + steady}; }

TEST(Steward, SealingWaitsWhileAWriteIsStalledButNotWhileWritesFollowEachOther) {
  testing::MemorySpoolDisk disk;
  Admission admission({}, disk, std::make_shared<const Campus>(parse_campus(two_floors)), {}, at(0));
  Steward steward;
  Micros now = 0;
  const auto run = [&](Micros length) {
    for (const Micros end = now + length; now < end;) steward.review(admission, {}, at(now += second / 10));
  };
  for (int write = 0; write < 10; ++write) {
    admission.spool.add_note({"input"});
    admission.spool.begin_write();
    run(write % 2 == 0 ? second / 2 : 2 * second);
    admission.spool.end_write();
    ASSERT_FALSE(admission.sealer.awaits_backlog(at(now)));
  }
  admission.spool.add_note({"input"});
  admission.spool.begin_write();
  run(60 * second);
  EXPECT_TRUE(admission.sealer.awaits_backlog(at(now)));
  admission.spool.end_write();
  run(Sealer::flush_patience);
  EXPECT_FALSE(admission.sealer.awaits_backlog(at(now)));

  admission.sealer.note_overdue(0, 0, at(now));
  admission.spool.add_note({"input"});
  admission.spool.begin_write();
  run(9 * second);
  EXPECT_TRUE(admission.sealer.awaits_backlog(at(now))) << "the rest of a backlog waits for this write";
}

TEST(Steward, AGatewayThatHasHeardOfALeasesEndLeavesNoMarkForARestartToPresumeBy) {
  testing::MemorySpoolDisk disk;
  Admission admission({}, disk, std::make_shared<const Campus>(parse_campus(two_floors)), {}, at(0));
  Steward steward;
  for (const SegmentId segment : {0, 1}) admission.ownership.title(segment, 0).is_held = true;
  admission.ownership.hear(0, Ownership::Answer::granted, 0);
  admission.ownership.hear(1, Ownership::Answer::presumed, 0);
  EXPECT_TRUE(steward.review(admission, {}, at(1)).mark_service);
  admission.ownership.hear_witness({1}, 2, true);
  const Steward::Steps steps = steward.review(admission, {}, at(3));
  EXPECT_EQ(steward.phase(), Phase::serving);
  EXPECT_TRUE(steps.erase_service_mark && !steps.mark_service);
}

}  // namespace
}  // namespace grove::gateway
