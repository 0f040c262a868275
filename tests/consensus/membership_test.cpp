// Five replicas, and changes of their number.

#include <gmock/gmock.h>

#include "consensus/cluster.h"

namespace grove::testing {
namespace {

using ::testing::HasSubstr;

// Under load, with replica 1 as the leader.
class Members : public ::testing::Test {
 protected:
  explicit Members(std::uint32_t count) : cluster(count, 1, 5 - count) {}

  void SetUp() override {
    cluster.set_load(16);
    ASSERT_TRUE(makes_progress());
    move_lead_to(1);
  }

  bool comes_true(const std::function<bool()>& condition) { return cluster.run_until(condition) != never; }
  bool makes_progress() {
    const std::size_t goal = cluster.committed_count() + 100;
    return comes_true([&] { return cluster.committed_count() >= goal; });
  }
  bool stands_still() {
    cluster.run(second);
    const std::size_t before = cluster.committed_count();
    cluster.run(5 * second);
    return cluster.committed_count() == before;
  }
  Consensus& leader() { return *cluster[cluster.leader()].consensus; }
  void move_lead_to(ReplicaId id) {
    ASSERT_TRUE(
        comes_true([&] { return cluster.leader() != 0 && leader().pass_lead_to(id, cluster.now()); }));
    ASSERT_TRUE(comes_true([&] { return cluster.leader() == id; }));
    ASSERT_TRUE(makes_progress());
  }
  bool comes_to_have(std::uint32_t count) {
    return comes_true([&] {
      return cluster.leader() != 0 && leader().membership().count == count &&
             !leader().membership().is_changing() && leader().status().membership_is_committed;
    });
  }
  void install(std::uint32_t count) {
    for (ReplicaId id = 1; id <= count; ++id) {
      cluster.install(id, count);
      if (!cluster[id].consensus) cluster.start(id);
    }
  }
  void change_to(std::uint32_t count) {
    ASSERT_TRUE(leader().ask_for({.count = count}));
    if (count > leader().membership().count) install(count);
    ASSERT_TRUE(comes_to_have(count));
    install(count);
  }
  void restart(ReplicaId id, const MemoryStorage& disk, bool connections_close = true) {
    cluster.crash(id, connections_close);
    cluster[id].disk = disk;
    cluster.start(id);
  }
  void cut_between(ReplicaId a, ReplicaId b) {
    cluster.cut(a, b);
    cluster.cut(b, a);
  }
  bool recovers(ReplicaId id) {
    return comes_true([&] { return !cluster[id].consensus->recovering(); });
  }
  std::string trouble(ReplicaId id) { return cluster[id].consensus->status().trouble; }

  Cluster cluster;
};

struct FiveReplicas : Members {
  FiveReplicas() : Members(5) {}
};

struct FromThree : Members {
  FromThree() : Members(3) {}
};

TEST_F(FiveReplicas, RideOutTwoFailuresButNotThree) {
  cluster.crash(1);
  cluster.crash(2, false);
  EXPECT_TRUE(makes_progress());
  cluster.begin_read(5);
  EXPECT_TRUE(comes_true([&] { return cluster[5].reads_passed == 1; }));
  cluster.crash(3);
  EXPECT_TRUE(stands_still());
}

TEST_F(FiveReplicas, RideOutAPowerCutThatDestroysTheLeader) {
  cluster.crash(1, false);
  for (const ReplicaId id : {2, 3, 4, 5}) restart(id, MemoryStorage(cluster[id].disk));
  EXPECT_TRUE(makes_progress());
}

TEST_F(FiveReplicas, FillTwoEmptyDisksAtOnce) {
  for (const ReplicaId id : {1, 2}) restart(id, {});
  const std::size_t goal = cluster.committed_count() + 100;
  EXPECT_TRUE(
      comes_true([&] { return std::min(cluster[1].applied_count, cluster[2].applied_count) > goal; }));
}

TEST_F(FiveReplicas, TakeNoOldDiskOnTheWordOfTwo) {
  const MemoryStorage old_disk = cluster[3].disk;
  for (const ReplicaId id : {4, 5}) cluster.isolate(id);
  ASSERT_TRUE(makes_progress());
  for (const ReplicaId id : {1, 2}) cluster.crash(id);
  restart(3, old_disk);
  cluster.heal();
  EXPECT_TRUE(stands_still());
  EXPECT_THAT(trouble(3), HasSubstr("until three others vouch"));
  cluster.start(2);
  EXPECT_TRUE(makes_progress());
}

// Three peers that have yet to get the entry vouch for the old disk, and one of them then stores it.
TEST_F(FiveReplicas, CountNoAcknowledgmentThatWasLostWithADiskUnknownToTheLeader) {
  cluster.set_load(0);
  cluster.run(100 * millisecond);
  const MemoryStorage old_disk = cluster[2].disk;
  const std::size_t committed = cluster.committed_count();
  for (const ReplicaId id : {3, 4, 5}) cluster.cut(1, id);
  leader().propose({0});
  cluster.run(20 * millisecond);
  ASSERT_EQ(cluster[2].disk.synced_index(), cluster[1].disk.last().index);
  cut_between(1, 2);
  restart(2, old_disk, false);
  ASSERT_TRUE(recovers(2));
  cluster.heal();
  cut_between(1, 2);
  for (const ReplicaId id : {4, 5}) cluster.cut(1, id);
  cluster.run(20 * millisecond);
  ASSERT_EQ(cluster[3].disk.synced_index(), cluster[1].disk.last().index);
  EXPECT_EQ(cluster.committed_count(), committed);
  for (const ReplicaId id : {1, 3}) cluster.crash(id);
  cluster.set_load(16);
  EXPECT_TRUE(makes_progress());
}

// Likewise, but they have yet to hear of the term in which it has voted.
TEST_F(FiveReplicas, CountNoVoteThatWasLostWithADiskUnknownToTheCandidate) {
  cluster.set_load(0);
  cluster.run(100 * millisecond);
  const MemoryStorage old_disk = cluster[3].disk;
  ASSERT_TRUE(leader().pass_lead_to(2, cluster.now()));
  for (const ReplicaId id : {1, 4, 5}) {
    for (const ReplicaId ahead : {2, 3}) cluster.cut(ahead, id);
  }
  cluster.run(60 * millisecond);
  ASSERT_GT(cluster[3].disk.term(), old_disk.term());
  cluster.crash(3, false);
  for (const ReplicaId id : {1, 4, 5}) cluster.break_link(id, 3);
  cluster.heal();
  for (const ReplicaId id : {1, 3, 4, 5}) cut_between(2, id);
  cluster[3].disk = old_disk;
  cluster.start(3);
  ASSERT_TRUE(recovers(3));
  ASSERT_EQ(cluster[3].disk.term(), old_disk.term());
  cluster.heal();
  for (const ReplicaId id : {1, 3, 5}) cut_between(2, id);
  for (const ReplicaId id : {1, 3, 5}) cut_between(4, id);
  cluster.run(20 * millisecond);
  ASSERT_GT(cluster[4].disk.term(), old_disk.term());
  EXPECT_EQ(cluster[2].consensus->status().role, "candidate");
}

TEST_F(FiveReplicas, ACandidateThatIsCutOffBeginsNoFurtherTerms) {
  const Term term = leader().leading_term();
  ASSERT_TRUE(leader().pass_lead_to(2, cluster.now()));
  ASSERT_TRUE(comes_true([&] { return cluster[2].disk.term() > term; }));
  cluster.isolate(2);
  cluster.run(20 * second);
  EXPECT_EQ(cluster[2].disk.term(), term + 1);
}

TEST_F(FromThree, GrowToFiveThatRideOutTheLossOfTwoOfTheFirst) {
  const Term term = leader().leading_term();
  change_to(5);
  EXPECT_EQ(leader().leading_term(), term);
  for (const ReplicaId id : {1, 2}) cluster.crash(id);
  EXPECT_TRUE(makes_progress());
}

TEST_F(FromThree, ANewReplicaGetsNoVoteUntilItIsWhole) {
  cluster.copy_time = never;
  cluster.run(2 * second);
  leader().drop_before(no_round);
  ASSERT_TRUE(leader().ask_for({.count = 4}));
  install(4);
  cluster.run(5 * second);
  ASSERT_FALSE(cluster[4].is_whole());
  EXPECT_EQ(leader().membership().last_voter(), 3);
  EXPECT_EQ(leader().status().awaited_by_change, 4);
  cluster.crash(1);
  EXPECT_TRUE(makes_progress()) << "two of three are still enough";
  cluster.start(1);
  cluster.copy_time = second;
  EXPECT_TRUE(comes_to_have(4)) << "the next leader goes on with the change";
}

TEST_F(FromThree, AChangeWaitsForEachOfTheFirstThree) {
  cluster.crash(3);
  ASSERT_TRUE(leader().ask_for({.count = 5}));
  for (const ReplicaId id : {1, 2, 4, 5}) cluster.install(id, 5);
  for (const ReplicaId id : {4, 5}) cluster.start(id);
  cluster.run(5 * second);
  EXPECT_EQ(leader().membership().last_voter(), 3);
  EXPECT_EQ(leader().status().awaited_by_change, 3);
  EXPECT_TRUE(makes_progress());
  install(5);
  EXPECT_TRUE(comes_to_have(5));
}

// By its own disk, the word of replica 3 and of one more would do, and neither has these entries.
TEST_F(FromThree, ADiskFromBeforeTheChangeNeedsTheWordThatFiveDemand) {
  const MemoryStorage old_disk = cluster[1].disk;
  change_to(5);
  for (const ReplicaId id : {2, 3}) cluster.isolate(id);
  ASSERT_TRUE(makes_progress());
  for (const ReplicaId id : {4, 5}) cluster.crash(id);
  restart(1, old_disk);
  cluster.heal();
  EXPECT_TRUE(stands_still());
  EXPECT_TRUE(cluster[1].consensus->recovering());
  cluster.start(4);
  EXPECT_TRUE(makes_progress());
}

TEST_F(FromThree, RefuseACountOrARuleThatCannotBe) {
  for (const std::uint32_t count : {0, 1, 2, 6}) EXPECT_THROW(leader().ask_for({.count = count}), UserError);
  EXPECT_THROW(leader().ask_for({.kept_from_leading = {{4}}}), UserError);
  EXPECT_THROW(leader().ask_for({.kept_from_leading = {{1, 2, 3}}}), UserError);
  EXPECT_FALSE(cluster[2].consensus->ask_for({.count = 4}));
  EXPECT_FALSE(leader().membership().is_changing());
}

TEST_F(FromThree, ABackupFromBeforeTheChangeIsRestoredToFive) {
  MemoryStorage backup = cluster[1].disk;
  backup.lose_unsynced();
  change_to(5);
  cluster.restore(backup, 5);
  install(5);
  ASSERT_TRUE(makes_progress());
  for (const ReplicaId id : {1, 2}) cluster.crash(id);
  EXPECT_TRUE(makes_progress());
}

TEST_F(FiveReplicas, ShrinkToThreeWhileOneThatLeavesIsDeadAndTheOtherLeads) {
  move_lead_to(5);
  cluster.crash(4);
  change_to(3);
  for (const ReplicaId id : {5, 1}) cluster.crash(id);
  EXPECT_TRUE(makes_progress());
}

TEST_F(FiveReplicas, ThoseThatLeftUnawaresMakeNoMajorityWithAnOldDisk) {
  for (const ReplicaId id : {4, 5}) cluster.isolate(id);
  const MemoryStorage old_disk = cluster[3].disk;
  ASSERT_TRUE(leader().ask_for({.count = 3}));
  ASSERT_TRUE(comes_to_have(3));
  cluster.isolate(2);
  ASSERT_TRUE(makes_progress());
  cluster.crash(1);
  restart(3, old_disk);
  cluster.heal();
  EXPECT_TRUE(stands_still());
  EXPECT_THAT(trouble(4), HasSubstr("none of the collector's 3 replicas"));
  cluster.start(1);
  EXPECT_TRUE(makes_progress());
}

TEST_F(FiveReplicas, OneThatLeftJoinsAgainWithItsDisk) {
  change_to(3);
  cluster.run(3 * second);
  leader().drop_before(no_round);
  change_to(5);
  for (const ReplicaId id : {2, 3}) cluster.crash(id);
  EXPECT_TRUE(makes_progress());
}

}  // namespace
}  // namespace grove::testing
