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

INSTANTIATE_TEST_SUITE_P(Replicas, Handover, ::testing::Values(3, 4));

}  // namespace
}  // namespace grove::testing
