// Replicas whose application keeps more than its checkpoints hold, or cannot keep up.

#include <gtest/gtest.h>

#include "consensus/cluster.h"

namespace grove::testing {
namespace {

class Copying : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.copy_time = never;
    cluster.set_load(16);
    cluster.run(2 * second);
    leader = cluster.leader();
    ASSERT_NE(leader, 0);
    late = leader % 3 + 1;
    other = late % 3 + 1;
  }

  void bring_back_after_a_cut() {
    cluster[leader].consensus->drop_before(no_round);
    cluster[late].paused = false;
    ASSERT_NE(cluster.run_until([&] { return !cluster[late].is_whole(); }), never);
  }
  void leave_one_behind() {
    cluster[late].paused = true;
    cluster.run(4 * second);
  }
  bool commits() {
    cluster.run(second);
    const std::size_t before = cluster.committed_count();
    cluster.run(8 * second);
    return cluster.committed_count() > before;
  }

  Cluster cluster{3};
  ReplicaId leader = 0;
  ReplicaId late = 0;
  ReplicaId other = 0;
};

TEST_F(Copying, AReplicaCompletesNoMajorityUntilItIsWhole) {
  leave_one_behind();
  bring_back_after_a_cut();
  cluster.crash(other);
  EXPECT_FALSE(commits());
  cluster.copy_time = second;
  EXPECT_TRUE(commits());
}

TEST_F(Copying, AReplicaElectsNobodyUntilItIsWhole) {
  leave_one_behind();
  bring_back_after_a_cut();
  const Term term = cluster[other].disk.term();
  cluster.crash(leader);
  cluster.run(8 * second);
  EXPECT_EQ(cluster[other].disk.term(), term);
  cluster.copy_time = second;
  EXPECT_TRUE(commits());
}

TEST_F(Copying, TheLastWholeReplicaGivesEntriesWhoseCommitOnlyTheLostLeaderKnewOf) {
  leave_one_behind();
  cluster.set_load(0);
  cluster.run(second);
  cluster[leader].consensus->propose(Bytes(16));
  const LogIndex last = cluster[leader].disk.last().index;
  cluster.run_until([&] { return cluster[other].disk.last().index == last; });
  cluster.cut(leader, other);
  cluster.run_until([&] { return cluster[leader].consensus->applied_index() == last; });
  cluster[leader].disk.save_checkpoint({cluster[leader].disk.last(), cluster[leader].checkpoint()});
  cluster[leader].disk.sync(no_round);
  bring_back_after_a_cut();
  ASSERT_LT(cluster[other].disk.flushed, cluster[late].restored_at);
  cluster.crash(leader);
  cluster.copy_time = second;
  cluster.set_load(16);
  EXPECT_TRUE(commits());
}

TEST_F(Copying, ACheckpointThatCannotBeReadStopsTheReplica) {
  leave_one_behind();
  const LogPosition applied{cluster[leader].disk.term(), cluster[leader].consensus->applied_index()};
  cluster[leader].disk.save_checkpoint({applied, {}});
  cluster[leader].disk.sync(no_round);
  EXPECT_THROW(bring_back_after_a_cut(), UserError);
}

TEST_F(Copying, ALeaderThatCannotApplyHandsOnAndCatchesUpLater) {
  cluster[leader].is_busy = true;
  cluster.run(8 * second);
  EXPECT_NE(cluster.leader(), leader);
  EXPECT_TRUE(commits());
  cluster[leader].is_busy = false;
  const std::size_t goal = cluster.committed_count();
  EXPECT_NE(cluster.run_until([&] { return cluster[leader].applied_count > goal; }), never);
}

}  // namespace
}  // namespace grove::testing
