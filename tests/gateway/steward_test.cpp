#include "gateway/host/steward.h"

#include <gtest/gtest.h>

#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

struct StewardTest : ::testing::Test, GatewayRig {
  Steward::Steps review(Steward::Brokers brokers = {}) { return steward.review(*host, brokers, now()); }
  void run(Micros length) {
    for (const Micros end = elapsed + length; elapsed < end; review()) elapsed += second / 10;
  }
  void begin_write() {
    spool().add_note({"input"});
    spool().begin_write();
  }
  bool awaits_backlog() const { return admission().sealer.awaits_backlog(now()); }

  Steward steward;
};

TEST_F(StewardTest, SealingWaitsWhileAWriteIsStalledButNotWhileWritesFollowEachOther) {
  for (int count = 0; count < 10; ++count) {
    begin_write();
    run(count % 2 == 0 ? second / 2 : 2 * second);
    spool().end_write();
    ASSERT_FALSE(awaits_backlog());
  }
  begin_write();
  run(60 * second);
  EXPECT_TRUE(awaits_backlog());
  spool().end_write();
  run(Sealer::flush_patience);
  EXPECT_FALSE(awaits_backlog());

  admission().sealer.note_overdue(0, 0, now());
  begin_write();
  run(9 * second);
  EXPECT_TRUE(awaits_backlog()) << "the rest of a backlog waits for this write";
}

TEST_F(StewardTest, InputsRunOnlyWithSeatsAndBeginAnewInEachTerm) {
  EXPECT_FALSE(review().start_inputs);
  settle(0);
  EXPECT_TRUE(review().start_inputs);
  EXPECT_FALSE(review().start_inputs);
  host->lead(std::move(spool()), now());
  const Steward::Steps steps = review();
  EXPECT_TRUE(steps.stop_inputs && steps.start_inputs);
  host->step_down();
  EXPECT_TRUE(review().stop_inputs);
  EXPECT_FALSE(steward.runs_inputs());
}

// The first roster after a restore makes both members compare their copies again.
TEST_F(StewardTest, APrimaryThatIsNoLongerCurrentSaysThatItWaits) {
  settle(0);
  host->set_role({.members = 2, .is_member = true}, elapsed);
  run(second);
  ASSERT_TRUE(host->membership.question());
  EXPECT_TRUE(host->membership.question()->report.is_doubtful);
}

TEST_F(StewardTest, ASpareLeavesOnceTheCollectorHasConfirmedThatItIsOne) {
  host->step_down();
  host->set_role({.members = 1}, elapsed);
  host->hand_over();
  run(30 * second);
  EXPECT_FALSE(host->has_left(now()));
  answer_host();
  EXPECT_TRUE(host->has_left(now()));
}

TEST_F(StewardTest, AHandoverWaitsForASuccessorAndThenUntilTheBrokersAreLeft) {
  settle(0);
  review();
  steward.ask_for_handover(true);
  EXPECT_FALSE(review().leave_brokers);
  testing::PlainJournal(collector, 2, 0).want(testing::sensor_range(0, 1)).tell();
  exchange(0);
  const Steward::Steps steps = review();
  EXPECT_TRUE(steps.leave_brokers && !steps.hand_over);
  EXPECT_TRUE(review({.all_are_left = true}).hand_over);
}

}  // namespace
}  // namespace grove::gateway
