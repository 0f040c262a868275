#include <gmock/gmock.h>

#include "sim_journal/site.h"

namespace grove::sim {
namespace {

// Two hosts whose uplink has just gone out. The parameter says whether the one that stops is the primary.
struct SignOver : Surroundings, testing::TestWithParam<bool> {
  SignOver() : Surroundings(1) {
    site.uplink_delay = 50 * millisecond;
    for (SiteHost& one : site.hosts) one.has_chores = false, one.start();
    pass(5 * second);
    giver = &site.hosts[(site.serving() == &site.hosts.front()) == GetParam() ? 0 : 1];
    heir = &site.hosts[giver == &site.hosts.front() ? 1 : 0];
    set_uplink_cut(true);
  }

  void pass(Micros time) { network.run_until(network.now() + time); }
  void set_uplink_cut(bool is_cut) {
    for (SiteHost& one : site.hosts) one.is_uplink_cut = is_cut;
    pass(second);
  }
  void set_parted(bool is_cut) {
    network.path(giver->host.identity(), heir->host.identity()).cut = is_cut;
    network.path(heir->host.identity(), giver->host.identity()).cut = is_cut;
    network.release_held();
  }
  void stop_giver() {
    giver->stop_in_order();
    pass(2 * second);
    ASSERT_EQ(giver->journal(), nullptr);
  }
  // Whether that host commits a record within a second.
  bool commits(SiteHost& host) {
    if (!host.journal()->can_append()) return false;
    last = host.journal()->append(Bytes(3));
    host.host.wake();
    pass(second);
    return host.journal()->copy().is_committed(last);
  }

  Site site{*this, 0, 2};
  SiteHost* giver = nullptr;
  SiteHost* heir = nullptr;
  journal::Position last;
};

TEST_P(SignOver, TheHeirGoesOnAloneUntilTheGiverHasCaughtUp) {
  stop_giver();
  ASSERT_TRUE(commits(*heir));
  giver->start();
  pass(3 * second);
  EXPECT_TRUE(site.is_whole());
  EXPECT_TRUE(giver->journal()->copy().is_committed(last));
  EXPECT_FALSE(giver->has_signed_over_to(*heir));
  giver->kill();
  pass(10 * second);
  EXPECT_FALSE(commits(*heir));
}

TEST_P(SignOver, NothingIsSignedWhileTheKeeperAnswers) {
  set_uplink_cut(false);
  stop_giver();
  EXPECT_FALSE(giver->has_signed_over_to(*heir));
}

TEST_P(SignOver, NorToAHostThatIsLeaving) {
  heir->journal()->leave();
  pass(second);
  giver->stop_in_order();
  pass(4 * second);
  EXPECT_FALSE(giver->has_signed_over_to(*heir));
}

TEST_P(SignOver, TheRightEndsAtTheHeirsRestart) {
  stop_giver();
  ASSERT_TRUE(commits(*heir));
  heir->kill();
  heir->start();
  pass(30 * second);
  EXPECT_EQ(site.serving(), nullptr);
  giver->start();
  pass(3 * second);
  ASSERT_TRUE(site.is_whole());
  EXPECT_TRUE(giver->journal()->copy().is_committed(last));
}

TEST_P(SignOver, TheGiverServesNothingThoughTheHeirsDiskHasGoneBack) {
  const MemoryDisk old = heir->disk;
  ASSERT_TRUE(commits(*site.serving()));
  stop_giver();
  ASSERT_TRUE(commits(*heir));
  heir->kill();
  heir->disk = old;
  heir->start();
  giver->start();
  set_uplink_cut(false);
  pass(30 * second);
  EXPECT_EQ(site.serving(), nullptr);

  collector.give_up_all_but(site.id, giver->name());
  pass(15 * second);
  EXPECT_NE(site.serving(), nullptr);
}

TEST_P(SignOver, TwoThatStopTogetherBothComeBack) {
  heir->stop_in_order();
  stop_giver();
  pass(2 * second);
  for (SiteHost& one : site.hosts) {
    EXPECT_FALSE(one.disk.promises().signature);
    one.start();
  }
  pass(3 * second);
  EXPECT_TRUE(site.is_whole());
}

TEST_P(SignOver, AGiverThatAnOldRequestHasLeftAloneAsksForItsHeir) {
  const journal::Roster roster = giver->journal()->copy().roster();
  stop_giver();
  collector.take(site.id, {.host = giver->name(), .roster = roster, .wanted = {giver->name()}});
  ASSERT_TRUE(commits(*heir));

  set_parted(true);
  giver->is_uplink_cut = false;
  giver->start();
  giver->journal()->trust_disk();
  pass(20 * second);
  EXPECT_FALSE(giver->journal()->is_serving());
  ASSERT_TRUE(commits(*heir));

  set_parted(false);
  set_uplink_cut(false);
  pass(20 * second);
  ASSERT_TRUE(site.is_whole());
  EXPECT_TRUE(giver->journal()->copy().is_committed(last));
}

INSTANTIATE_TEST_SUITE_P(AsBackupAndAsPrimary, SignOver, testing::Bool());

}  // namespace
}  // namespace grove::sim
