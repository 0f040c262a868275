#include <gmock/gmock.h>

#include "base/history_id.h"
#include "consensus/cluster.h"

namespace grove::testing {
namespace {

using ::testing::HasSubstr;

constexpr HistoryId by_the_clock = 1'800'000'000;

class FailingDisks : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.set_load(16);
    ASSERT_TRUE(makes_progress());
    leader = cluster.leader();
    follower = leader % 3 + 1;
    other = follower % 3 + 1;
  }

  bool makes_progress() {
    const std::size_t goal = cluster.committed_count() + 100;
    return cluster.run_until([&] { return cluster.committed_count() >= goal; }) != never;
  }
  bool elects() {
    return cluster.run_until([&] { return cluster.leader() != 0; }) != never;
  }
  HistoryId history() { return history_of(cluster[cluster.leader()].consensus->leading_term()); }
  // The other replica lacks the last hundred entries.
  void crash_all() {
    cluster.crash(other);
    ASSERT_TRUE(makes_progress());
    cluster.set_load(0);
    cluster.run(100 * millisecond);
    for (const ReplicaId id : {leader, follower}) cluster.crash(id);
  }
  void lose_entries(ReplicaId id, LogIndex count) {
    cluster[id].disk.cut_after(cluster[id].disk.last().index - count);
  }
  void start_all() {
    for (const ReplicaId id : {leader, follower, other}) cluster.start(id);
  }

  Cluster cluster{3};
  ReplicaId leader = 0;
  ReplicaId follower = 0;
  ReplicaId other = 0;
};

TEST_F(FailingDisks, AReplicaThatCannotDropItsEntriesStops) {
  cluster.isolate(leader);
  cluster.run(3 * second);
  cluster[leader].disk.truncation_fails = true;
  cluster.heal();
  EXPECT_THAT([&] { cluster.run(3 * second); }, ::testing::ThrowsMessage<UserError>(HasSubstr("own data")));
}

TEST_F(FailingDisks, LogsThatWereCutWaitForTheOperator) {
  crash_all();
  lose_entries(leader, 3);
  lose_entries(follower, 2);
  start_all();
  ASSERT_FALSE(elects());
  EXPECT_THAT(cluster[other].consensus->status().trouble, HasSubstr("to damage"));
  cluster[leader].consensus->override_restart_rule(first_term_of(by_the_clock));
  ASSERT_FALSE(elects());
  EXPECT_THAT(cluster[leader].consensus->status().trouble,
              HasSubstr("`grove override` on replica " + std::to_string(follower)));
  cluster[follower].consensus->override_restart_rule(first_term_of(by_the_clock));
  ASSERT_TRUE(elects());
  EXPECT_EQ(cluster.leader(), follower);
  EXPECT_GE(history(), by_the_clock);
}

TEST_F(FailingDisks, OverridesEndTheWaitThoughEveryLogWasCut) {
  crash_all();
  cluster[other].disk = cluster[follower].disk;
  for (const ReplicaId id : {leader, follower, other}) lose_entries(id, 1);
  start_all();
  ASSERT_FALSE(elects());
  for (const ReplicaId id : {leader, follower, other}) cluster[id].consensus->override_restart_rule(1000);
  EXPECT_TRUE(elects());
}

TEST_F(FailingDisks, ALogThatWasCutNeedsNobodyIfAnotherHasItAll) {
  crash_all();
  lose_entries(leader, 3);
  start_all();
  cluster.set_load(16);
  EXPECT_TRUE(makes_progress());
}

TEST_F(FailingDisks, AnOverrideAfterTheVouchingBeginsAHistory) {
  const MemoryStorage old_disk = cluster[follower].disk;
  crash_all();
  cluster[follower].disk = old_disk;
  start_all();
  cluster.run_until(
      [&] { return !cluster[follower].consensus->recovering() && !cluster[other].consensus->recovering(); });
  cluster.crash(leader);
  ASSERT_FALSE(elects());
  for (const ReplicaId id : {follower, other})
    cluster[id].consensus->override_restart_rule(first_term_of(by_the_clock));
  ASSERT_TRUE(elects());
  EXPECT_GE(history(), by_the_clock);
}

TEST_F(FailingDisks, AnOverrideBeginsAHistoryThoughTheClockIsBehindTheLast) {
  crash_all();
  cluster[leader].disk.save_term(first_term_of(by_the_clock + 60) + 1);
  for (const ReplicaId id : {leader, follower}) {
    cluster.start(id);
    cluster[id].consensus->override_restart_rule(first_term_of(by_the_clock));
  }
  ASSERT_TRUE(elects());
  EXPECT_GT(history(), by_the_clock + 60);
}

TEST_F(FailingDisks, EntriesThatWaitForAFullDiskBarNoCandidate) {
  for (const ReplicaId id : {leader, follower, other}) cluster[id].disk.set_hanging(true);
  cluster.run(20 * millisecond);
  cluster[other].disk.set_full(true);
  for (const ReplicaId id : {leader, follower}) cluster.crash(id);
  for (const ReplicaId id : {leader, follower}) {
    cluster[id].disk.set_hanging(false);
    cluster.start(id);
  }
  EXPECT_TRUE(makes_progress());
}

TEST(SlowDisks, ElectALeader) {
  for (const Micros sync_time : {second, 3 * second}) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      Cluster cluster(3 + seed % 2, seed);
      const auto has_leader = [&] { return cluster.leader() != 0; };
      cluster.run(second);
      for (ReplicaId id = 1; id <= cluster.size(); ++id) cluster[id].term_sync_time = sync_time;
      const ReplicaId leader = cluster.leader();
      cluster.crash(leader);
      if (seed % 3 != 0) cluster.start(leader);
      EXPECT_NE(cluster.run_until(has_leader), never) << "seed " << seed << ", syncs of " << sync_time;
    }
  }
}

}  // namespace
}  // namespace grove::testing
