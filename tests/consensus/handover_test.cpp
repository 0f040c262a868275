#include <gtest/gtest.h>

#include "consensus/cluster.h"

namespace grove::testing {
namespace {

// A cluster under load, whose leader is about to stop.
struct Handover : ::testing::TestWithParam<std::uint32_t> {
  Handover() {
    cluster.set_load(16);
    cluster.run_until([&] { return cluster.leader() != 0; });
    cluster.run(200 * millisecond);
    old = cluster.leader();
    term = cluster[old].consensus->leading_term();
    heir = old % cluster.size() + 1;
    other = heir % cluster.size() + 1;
  }
  // Returns how long the leader stayed.
  Micros hand_over(std::vector<ReplicaId> heirs) {
    cluster[old].consensus->hand_over(std::move(heirs), cluster.now());
    return cluster.run_until([&] { return !cluster[old].consensus->is_handing_over(); });
  }
  void expect_progress() {
    const std::size_t count = cluster.committed_count();
    EXPECT_NE(cluster.run_until([&] { return cluster.committed_count() > count + 100; }), never);
  }

  Cluster cluster{GetParam()};
  ReplicaId old = 0;
  ReplicaId heir = 0;
  ReplicaId other = 0;
  Term term = 0;
};

TEST_P(Handover, TheHeirLeadsInTheNextTermWhileTheOldLeaderStillRuns) {
  hand_over({heir});
  cluster.crash(old);
  expect_progress();
  EXPECT_EQ(cluster[heir].consensus->leading_term(), term + 1);
}

TEST_P(Handover, TheOldLeaderVotesForItsHeir) {
  cluster.crash(other);
  hand_over({other, heir});
  expect_progress();
  EXPECT_EQ(cluster[heir].consensus->leading_term(), term + 1);
}

TEST_P(Handover, AnHeirThatLacksEntriesIsPassedOver) {
  cluster[heir].paused = true;
  cluster.run(50 * millisecond);
  hand_over({heir, other});
  expect_progress();
  EXPECT_EQ(cluster[other].consensus->leading_term(), term + 1);
}

TEST_P(Handover, EndsByItselfIfTheHeirIsFrozen) {
  cluster[heir].paused = true;
  EXPECT_NE(hand_over({heir}), never);
  expect_progress();
  EXPECT_EQ(cluster[old].consensus->leading_term(), term);
}

TEST_P(Handover, AFollowerHasNothingToHandOver) {
  cluster[heir].consensus->hand_over({other}, cluster.now());
  EXPECT_FALSE(cluster[heir].consensus->is_handing_over());
}

TEST_P(Handover, TheOperatorNamesTheHeirAndTheLogHardlyPauses) {
  ASSERT_TRUE(cluster[old].consensus->pass_lead_to(other, cluster.now()));
  Micros longest_pause = 0;
  for (const Micros end = cluster.now() + second; cluster.now() < end;) {
    const std::size_t count = cluster.committed_count();
    longest_pause =
        std::max(longest_pause, cluster.run_until([&] { return cluster.committed_count() > count; }));
  }
  EXPECT_EQ(cluster[other].consensus->leading_term(), term + 1);
  EXPECT_LT(longest_pause, 100 * millisecond);
}

TEST_P(Handover, TheOperatorCannotNameOneThatIsAwayUnknownOrKeptFromLeading) {
  Consensus& leader = *cluster[old].consensus;
  cluster.crash(heir);
  ASSERT_TRUE(leader.ask_for({.kept_from_leading = {{other}}}));
  cluster.run(100 * millisecond);
  EXPECT_FALSE(leader.pass_lead_to(heir, cluster.now()));
  for (const ReplicaId id : {0U, other, cluster.size() + 1})
    EXPECT_THROW(leader.pass_lead_to(id, cluster.now()), UserError) << id;
  EXPECT_FALSE(leader.is_handing_over());
}

TEST_P(Handover, ALeaderThatIsKeptFromLeadingHandsOverAndIsNotElectedAgain) {
  ASSERT_TRUE(cluster[old].consensus->ask_for({.kept_from_leading = {{old}}}));
  ASSERT_NE(cluster.run_until([&] { return cluster.leader() != old && cluster.leader() != 0; }), never);
  EXPECT_EQ(cluster[cluster.leader()].consensus->leading_term(), term + 1);
  for (int round = 0; round < 10; ++round) {
    cluster.run(3 * second);
    const ReplicaId killed = cluster.leader();
    cluster.crash(killed, round % 2 == 0);
    ASSERT_NE(cluster.run_until([&] { return cluster.leader() != 0; }), never);
    EXPECT_NE(cluster.leader(), old);
    cluster.start(killed);
  }
}

TEST_P(Handover, OneThatIsKeptFromLeadingLeadsBrieflyIfOnlyItHasTheNewestLog) {
  ASSERT_TRUE(cluster[old].consensus->ask_for({.kept_from_leading = {{heir}}}));
  cluster.run(100 * millisecond);
  for (ReplicaId id = 1; id <= cluster.size(); ++id) {
    if (id != heir) cluster.cut(old, id);
  }
  cluster.run(50 * millisecond);
  cluster.crash(old);
  for (ReplicaId id = 1; id <= cluster.size(); ++id) {
    if (id > majority_of(cluster.size()) + 1 && id != heir) cluster.crash(id);
  }
  ASSERT_NE(cluster.run_until([&] { return cluster.leader() != 0; }), never);
  EXPECT_EQ(cluster.leader(), heir);
  EXPECT_LT(cluster.run_until([&] { return cluster.leader() != 0 && cluster.leader() != heir; }), second);
  expect_progress();
}

TEST_P(Handover, OneWithoutLinksToRelaysIsNotElected) {
  const ReplicaId first_to_stand = old == 1 ? 2 : 1;
  cluster[first_to_stand].consensus->set_unlinked(true);
  cluster.set_load(0);
  cluster.run(100 * millisecond);
  cluster.crash(old);
  EXPECT_LT(cluster.run_until([&] { return cluster.leader() != 0; }), 150 * millisecond);
  EXPECT_NE(cluster.leader(), first_to_stand);
}

INSTANTIATE_TEST_SUITE_P(Replicas, Handover, ::testing::Values(3, 4, 5));

}  // namespace
}  // namespace grove::testing
