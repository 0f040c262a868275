#include <gtest/gtest.h>

#include "gateway/host/steward.h"
#include "support/gateway_rig.h"

// Reserves, and who may take whose place.
namespace grove::gateway {
namespace {

struct ReserveTest : ::testing::Test, GatewayRig {
  // True once it leaves its brokers.
  bool run(Micros length) {
    bool leaves = false;
    for (const Micros end = elapsed + length; elapsed < end; elapsed += second / 2)
      leaves |= steward.review(*host, {}, now()).leave_brokers;
    return leaves;
  }
  void set_role(Host::Role role) {
    role.members = 2;
    role.is_member = role.is_current = true;
    role.can_write = host->leads();
    host->set_role(std::move(role), elapsed);
  }

  Steward steward;
};

TEST_F(ReserveTest, OneThatLacksInputsNeverSealsByTheClock) {
  settle(0);
  for (const bool lacks_all : {true, false}) {
    settings.lacks_inputs = lacks_all;
    settings.lacks_some_inputs = !lacks_all;
    restart();
    run(2 * host->campus()->outage);
    EXPECT_EQ(admission().sealer.sealable_before(now()), 0);
    EXPECT_EQ(admission().sealer.empty_before(now()) == 0, lacks_all);
    EXPECT_TRUE(admission().seats.is_wanted(0));
  }
}

TEST_F(ReserveTest, AHostEndsItsSeatsBeforeItLeavesTheJournalToOneWithNoInputs) {
  settle(0);
  write();
  set_role({});
  host->hand_over();
  run(second);
  EXPECT_FALSE(admission().seats.is_wanted(0));
  EXPECT_FALSE(host->leaves_journal(elapsed));

  write();
  settings.lacks_inputs = true;
  restart();
  EXPECT_FALSE(admission().seats.is_wanted(0));
}

TEST_F(ReserveTest, ADismissedPrimaryWaitsForAnHeir) {
  settle(0);
  host->membership.hear(1000, {.journal = disk.record.journal, .hosts = {{"other"}}}, elapsed);
  set_role({.another_has_inputs = true});
  steward.ask_for_handover(true);
  EXPECT_FALSE(run(60 * second));
  set_role({.has_heir = true, .another_has_inputs = true});
  EXPECT_TRUE(run(second));
}

TEST_F(ReserveTest, ADismissedStandbyStaysIfItsPrimaryGoes) {
  host->step_down();
  set_role({.is_following = true});
  steward.ask_for_handover(true);
  EXPECT_FALSE(run(60 * second));
  set_role({.is_following = true, .has_willing_primary = true});
  EXPECT_TRUE(run(second));
}

TEST_F(ReserveTest, AHostWhoseWriteHangsIsNotReady) {
  settle(0);
  spool().add_note({"input"});
  spool().begin_write();
  run(5 * second);
  EXPECT_TRUE(host->has_room(now()));
  run(10 * second);
  EXPECT_FALSE(host->has_room(now()));
  spool().end_write();
  run(second);
  EXPECT_TRUE(host->has_room(now()));
}

TEST_F(ReserveTest, BrokersDoNotWaitForAnEdit) {
  settle(0);
  host->note_campus_version(host->campus()->version + 1);
  EXPECT_TRUE(host->has_room(now(), admission().term));
}

}  // namespace
}  // namespace grove::gateway
