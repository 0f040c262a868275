#include <gmock/gmock.h>

#include <ranges>

#include "base/history_id.h"
#include "consensus/cluster.h"

namespace grove::testing {
namespace {

using ::testing::HasSubstr;

constexpr std::size_t small_entry_bytes = 16;

class Replicas : public ::testing::Test {
 protected:
  explicit Replicas(std::uint32_t count) : cluster(count) {}

  void SetUp() override {
    cluster.set_load(small_entry_bytes);
    ASSERT_TRUE(makes_progress());
    leader = cluster.leader();
    follower = leader % cluster.size() + 1;
    other = follower % cluster.size() + 1;
  }

  bool makes_progress() {
    const std::size_t goal = cluster.committed_count() + 100;
    return cluster.run_until([&] { return cluster.committed_count() >= goal; }) != never;
  }
  bool catches_up(ReplicaId id) {
    const std::size_t goal = cluster.committed_count();
    return cluster.run_until([&] { return cluster[id].applied_count > goal; }) != never;
  }
  bool stands_still() {
    cluster.run(second);
    const std::size_t before = cluster.committed_count();
    cluster.run(5 * second);
    return cluster.committed_count() == before;
  }
  Micros time_to_new_leader() {
    return cluster.run_until([&] { return cluster.leader() != 0 && cluster.leader() != leader; });
  }
  void restart(ReplicaId id, const MemoryStorage& disk) {
    cluster.crash(id);
    cluster[id].disk = disk;
    cluster.start(id);
  }
  std::string trouble(ReplicaId id) { return cluster[id].consensus->status().trouble; }

  Cluster cluster;
  ReplicaId leader = 0;
  ReplicaId follower = 0;
  ReplicaId other = 0;
};

class ThreeReplicas : public Replicas {
 protected:
  ThreeReplicas() : Replicas(3) {}
};

TEST_F(ThreeReplicas, KeepTheirLeaderWhenBusyAndWhenIdle) {
  const Term term = cluster[leader].consensus->leading_term();
  cluster.run(10 * second);
  cluster.set_load(0);
  cluster.run(10 * second);
  EXPECT_EQ(cluster[leader].consensus->leading_term(), term);
  for (const ReplicaId id : {leader, follower, other}) {
    EXPECT_EQ(cluster[id].applied_count, cluster.committed_count());
    EXPECT_EQ(trouble(id), "");
  }
}

TEST_F(ThreeReplicas, ReplaceAKilledLeaderWithoutWaitingForATimeout) {
  cluster.crash(leader);
  EXPECT_LT(time_to_new_leader(), 150 * millisecond);
  EXPECT_TRUE(makes_progress());
}

TEST_F(ThreeReplicas, ReplaceASilentLeader) {
  cluster[leader].paused = true;
  EXPECT_LT(time_to_new_leader(), 600 * millisecond);
  cluster[leader].paused = false;
  EXPECT_TRUE(catches_up(leader));
}

TEST_F(ThreeReplicas, AreNotDisturbedByAFollowerThatWasCutOff) {
  const Term term = cluster[leader].consensus->leading_term();
  cluster.isolate(follower);
  cluster.run(5 * second);
  cluster.heal();
  EXPECT_TRUE(catches_up(follower));
  EXPECT_EQ(cluster[leader].consensus->leading_term(), term);
}

TEST_F(ThreeReplicas, AnswerReadsEverywhereButOnADeposedLeader) {
  cluster[leader].paused = true;
  ASSERT_TRUE(makes_progress());
  cluster.isolate(leader);
  cluster[leader].paused = false;
  for (const ReplicaId id : {leader, follower, other}) cluster.begin_read(id);
  cluster.run(second);
  EXPECT_EQ(cluster[leader].reads_passed, 0);
  EXPECT_EQ(cluster[follower].reads_passed + cluster[other].reads_passed, 2);
  cluster.heal();
  cluster.run(3 * second);
  EXPECT_EQ(cluster[leader].reads_passed, 1);
}

TEST_F(ThreeReplicas, BringOldAndEmptyDisksUpToDateUnderLoad) {
  const MemoryStorage old_disk = cluster[follower].disk;
  cluster.run(5 * second);
  restart(follower, old_disk);
  EXPECT_TRUE(catches_up(follower));
  restart(leader, {});
  EXPECT_TRUE(catches_up(leader));
  EXPECT_EQ(cluster[leader].disk.base(), log_origin);
}

TEST_F(ThreeReplicas, SendACheckpointInPlaceOfDroppedEntries) {
  cluster.run(2 * second);
  cluster[leader].consensus->drop_before(1000);
  ASSERT_GT(cluster[leader].disk.base().index, 500);
  restart(follower, {});
  EXPECT_TRUE(catches_up(follower));
  EXPECT_EQ(cluster[follower].disk.base(), cluster[leader].disk.base());
}

// What it has archived may be of entries that the new history lacks, and a checkpoint would leave that in
// place.
TEST_F(ThreeReplicas, PutNoCheckpointOverTheLogOfAnEarlierHistory) {
  cluster.crash(other);
  restart(follower, MemoryStorage(cluster[follower].disk));
  ASSERT_TRUE(stands_still());
  cluster[follower].consensus->override_restart_rule(first_term_of(1'800'000'000));
  ASSERT_TRUE(makes_progress());
  cluster.run(3 * second);
  const LogIndex old_end = cluster[other].disk.last().index;
  leader = cluster.leader();
  cluster[leader].consensus->drop_before(cluster[leader].disk.last().index);
  ASSERT_GT(cluster[leader].disk.base().index, old_end);
  cluster.start(other);
  EXPECT_THAT([&] { cluster.run(3 * second); },
              ::testing::ThrowsMessage<UserError>(HasSubstr("Move its data directory aside")));
  EXPECT_EQ(cluster[other].disk.last().index, old_end);
  restart(other, {});
  EXPECT_TRUE(catches_up(other));
}

// Plain Raft loses entries here: the two that are behind would elect one of themselves.
class OnlyTheLeaderHoldsSomeEntries : public ThreeReplicas {
 protected:
  void SetUp() override {
    ThreeReplicas::SetUp();
    const MemoryStorage old_disk = cluster[follower].disk;
    cluster.isolate(other);
    cluster.run(3 * second);
    cluster.crash(follower);
    cluster[follower].disk = old_disk;
    cluster.set_load(0);
  }
};

TEST_F(OnlyTheLeaderHoldsSomeEntries, SoTheOthersWaitForItAndSayWhy) {
  cluster.crash(leader);
  cluster.heal();
  cluster.start(follower);
  cluster.run(5 * second);
  EXPECT_EQ(cluster.leader(), 0);
  EXPECT_THAT(trouble(follower), HasSubstr("waiting for replica " + std::to_string(leader)));
  cluster.start(leader);
  cluster.set_load(small_entry_bytes);
  EXPECT_TRUE(catches_up(follower));
}

TEST_F(OnlyTheLeaderHoldsSomeEntries, SoAReplicaThatHasHeardOfThemVotesForNoLess) {
  cluster.heal();
  cluster.cut(leader, other);
  cluster[follower].disk.set_full(true);
  cluster.start(follower);
  ASSERT_NE(cluster.run_until([&] { return !cluster[follower].consensus->recovering(); }), never);
  cluster.isolate(leader);
  cluster[follower].disk.set_full(false);
  ASSERT_LT(cluster[follower].disk.last(), cluster[leader].disk.last());
  cluster.run(5 * second);
  EXPECT_EQ(cluster.leader(), 0);
}

TEST_F(OnlyTheLeaderHoldsSomeEntries, SoItsEmptyReplacementVouchesForNobody) {
  const MemoryStorage own_disk = cluster[leader].disk;
  cluster.crash(leader);
  cluster.heal();
  cluster.start(follower);
  cluster.set_load(small_entry_bytes);
  for (const MemoryStorage& blank : {MemoryStorage(), MemoryStorage::bootstrapped()}) {
    restart(leader, blank);
    EXPECT_TRUE(stands_still());
    EXPECT_EQ(cluster.leader(), 0);
    for (const ReplicaId id : {leader, follower})
      EXPECT_THAT(trouble(id), HasSubstr("replica " + std::to_string(leader) + " has an empty disk"));
  }
  restart(leader, own_disk);
  EXPECT_TRUE(catches_up(follower));
}

TEST_F(OnlyTheLeaderHoldsSomeEntries, SoAReplicaThatHasHeardOfThemKeepsWaitingWhenItIsEmptied) {
  cluster.heal();
  cluster.cut(leader, other);
  cluster[follower].disk.set_full(true);
  cluster.start(follower);
  ASSERT_NE(cluster.run_until([&] { return !cluster[follower].consensus->recovering(); }), never);
  cluster.crash(leader);
  cluster[follower].disk.set_full(false);
  cluster.heal();
  ASSERT_LT(cluster[follower].disk.last(), cluster[leader].disk.last());
  restart(leader, {});
  cluster.run(5 * second);
  EXPECT_EQ(cluster.leader(), 0);
  EXPECT_THAT(trouble(follower), HasSubstr("has an empty disk"));
}

TEST_F(ThreeReplicas, GoOnAfterAPowerCutThatTookADiskOnceTheEmptyOneIsOverridden) {
  cluster.crash(leader);
  for (const ReplicaId id : {follower, other}) restart(id, MemoryStorage(cluster[id].disk));
  restart(leader, {});
  EXPECT_TRUE(stands_still());
  cluster[leader].consensus->override_restart_rule(1000);
  EXPECT_TRUE(catches_up(leader));
}

TEST_F(ThreeReplicas, GoOnWithoutOneWhenTheOperatorSaysSo) {
  cluster.crash(other);
  restart(follower, MemoryStorage(cluster[follower].disk));
  EXPECT_TRUE(stands_still());
  cluster[follower].consensus->override_restart_rule(1000);
  EXPECT_TRUE(makes_progress());
  EXPECT_GT(cluster[cluster.leader()].consensus->leading_term(), 1000);
}

TEST_F(ThreeReplicas, ForgetTheAcknowledgmentOfAFollowerThatRestarts) {
  cluster.crash(other);
  cluster.set_load(0);
  cluster.run(100 * millisecond);
  const std::size_t committed = cluster.committed_count();
  cluster[leader].disk.set_full(true);
  cluster[leader].consensus->propose({0});
  cluster.run(100 * millisecond);
  ASSERT_EQ(cluster[follower].disk.synced_index(), cluster[leader].disk.last().index);
  restart(follower, {});
  cluster.run(200 * millisecond);
  cluster[leader].disk.set_full(false);
  cluster.run(second);
  EXPECT_EQ(cluster.committed_count(), committed);
}

TEST_F(ThreeReplicas, NeverStartANewLogOnEmptyDisks) {
  for (const ReplicaId id : {leader, follower, other}) restart(id, {});
  EXPECT_TRUE(stands_still());
  EXPECT_THAT(trouble(leader), HasSubstr("no replica holds a log"));
}

TEST_F(ThreeReplicas, StartNoNewLogFromAReplacementThatHasLearntOnlyTheTerm) {
  restart(follower, {});
  ASSERT_LT(cluster.run_until([&] { return cluster[follower].disk.term() != 0; }), second);
  cluster.crash(follower);
  ASSERT_TRUE(is_empty(cluster[follower].disk.last()));
  for (const ReplicaId id : {leader, other}) restart(id, {});
  cluster.start(follower);
  ASSERT_TRUE(stands_still());
  EXPECT_EQ(cluster.leader(), 0);
  for (const ReplicaId id : {leader, follower}) EXPECT_THAT(trouble(id), HasSubstr("no replica holds a log"));
}

TEST(AFounding, IsNotRepeatedByReplicasThatHaveKeptOnlyTheirTerms) {
  for (const std::uint32_t count : {1U, 3U, 4U}) {
    Cluster cluster(count);
    cluster.set_load(small_entry_bytes);
    cluster.run(2 * second);
    ASSERT_GT(cluster.committed_count(), 0);
    for (ReplicaId id = 1; id <= count; ++id) cluster.crash(id);
    for (ReplicaId id = 1; id <= count; ++id) {
      cluster[id].disk.save_term(std::exchange(cluster[id].disk, {}).term());
      cluster.start(id);
    }
    cluster.set_load(0);
    cluster.run(5 * second);
    ASSERT_EQ(cluster.leader(), 0) << count;
    EXPECT_THAT(cluster[1].consensus->status().trouble, HasSubstr("no replica holds a log"));
  }
}

TEST(AFounding, GoesOnAfterPowerCutsAtAnyMoment) {
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    const std::uint32_t count = std::array{1U, 3U, 3U, 4U}[seed % 4];
    Cluster cluster(count, seed);
    const auto cut_power = [&](ReplicaId first_emptied) {
      for (ReplicaId id = 1; id <= count; ++id) cluster.crash(id);
      for (ReplicaId id = first_emptied; id <= count; ++id) cluster[id].disk = {};
      for (ReplicaId id = 1; id <= count; ++id) cluster[id].disk.set_hanging(false);
      for (ReplicaId id = 1; id <= count; ++id) cluster.start(id);
    };
    cut_power(2);
    cluster.set_load(small_entry_bytes);
    std::mt19937_64 random(seed);
    for (int left = 3; left > 0; --left) {
      for (ReplicaId id = 1; id <= count; ++id) cluster[id].disk.set_hanging(random() % 2 == 0);
      cluster.run(static_cast<Micros>(random() % 300) * millisecond);
      cut_power(count + 1);
    }
    const std::size_t before = cluster.committed_count();
    ASSERT_LT(cluster.run_until([&] { return cluster.committed_count() > before; }), 5 * second) << seed;
  }
}

TEST_F(ThreeReplicas, MoveTheLeadAwayFromAFullDiskAndWaitWhenTwoAreFull) {
  cluster[leader].disk.set_full(true);
  EXPECT_LT(time_to_new_leader(), second);
  EXPECT_TRUE(makes_progress());
  EXPECT_THAT(trouble(leader), HasSubstr("disk is full"));
  cluster[follower].disk.set_full(true);
  EXPECT_TRUE(stands_still());
  cluster[leader].disk.set_full(false);
  EXPECT_TRUE(makes_progress());
}

TEST_F(ThreeReplicas, MoveTheLeadAwayFromADiskThatHangs) {
  cluster[leader].disk.set_hanging(true);
  EXPECT_LT(time_to_new_leader(), 7 * second);
  EXPECT_TRUE(makes_progress());
  EXPECT_THAT(trouble(leader), HasSubstr("disk does not answer"));
  cluster[leader].disk.set_hanging(false);
  EXPECT_TRUE(catches_up(leader));
}

TEST_F(ThreeReplicas, GiveTheLeadToTheOneThatIsNotOutdone) {
  for (const ReplicaId id : {leader, follower}) cluster[id].consensus->set_outdone(true);
  EXPECT_LT(cluster.run_until([&] { return cluster.leader() == other; }), 10 * second);
  EXPECT_TRUE(makes_progress());
}

TEST_F(ThreeReplicas, DoNotElectOneThatIsStillReplaying) {
  const ReplicaId first_to_stand = std::min(follower, other);
  cluster.run(15 * second);
  cluster.set_load(0);
  cluster.run(second);
  cluster.crash(first_to_stand);
  cluster[first_to_stand].disk.reads_singly = true;
  cluster.start(first_to_stand, /*newest_restorable=*/0);
  cluster.run(second);
  cluster.crash(leader);
  EXPECT_LT(time_to_new_leader(), second);
}

TEST_F(ThreeReplicas, TakeTheLeadFromOneThatIsReplayingOnceTheyHaveItsEntries) {
  cluster.run(20 * second);
  cluster.crash(follower);
  cluster[follower].disk.reads_singly = true;
  cluster.start(follower, /*newest_restorable=*/0);
  cluster.run(second);
  cluster.cut(leader, other);
  cluster.run(100 * millisecond);
  cluster.crash(leader);
  EXPECT_LT(time_to_new_leader(), 8 * second);
}

TEST_F(ThreeReplicas, GoOnAfterAllHaveReplayed) {
  cluster.run(20 * second);
  for (const ReplicaId id : {leader, follower, other}) cluster.crash(id);
  for (const ReplicaId id : {leader, follower, other}) {
    cluster[id].disk.reads_singly = true;
    cluster.start(id, /*newest_restorable=*/0);
  }
  const std::size_t replayed = cluster.committed_count();
  ASSERT_NE(cluster.run_until([&] { return cluster[leader].applied_count >= replayed; }), never);
  EXPECT_LT(cluster.run_until([&] { return cluster.committed_count() > replayed + 100; }), 3 * second);
}

TEST_F(ThreeReplicas, ElectTheOnlyOneThatIsUpToDateThoughItReplays) {
  cluster.isolate(other);
  cluster.run(20 * second);
  cluster.heal();
  cluster.cut(leader, other);
  cluster.crash(follower);
  cluster[follower].disk.reads_singly = true;
  cluster.start(follower, /*newest_restorable=*/0);
  cluster.run(2 * second);
  cluster.crash(leader);
  ASSERT_LT(cluster[other].disk.last().index, cluster[follower].disk.last().index / 2);
  ASSERT_THAT(trouble(follower), HasSubstr("catching up"));
  const auto leads = [&] { return cluster[follower].consensus->status().role == "leader"; };
  ASSERT_LT(cluster.run_until(leads), 3 * second);
  const LogIndex needed = cluster[follower].disk.last().index;
  ASSERT_NE(cluster.run_until([&] { return !leads() || cluster[other].disk.last().index >= needed; }), never);
  EXPECT_GE(cluster[other].disk.last().index, needed);
  EXPECT_TRUE(makes_progress());
}

TEST_F(ThreeReplicas, ReplayPastADamagedEntryThatTheOthersHaveDropped) {
  cluster.run(3 * second);
  cluster.crash(follower);
  for (const ReplicaId id : {leader, other}) cluster[id].consensus->drop_before(1000);
  cluster[follower].disk.damage(50);
  cluster.start(follower, /*newest_restorable=*/0);
  EXPECT_TRUE(catches_up(follower));
  EXPECT_EQ(trouble(follower), "");
  EXPECT_LT(cluster[follower].disk.base().index, 500) << "it keeps all that it can";
}

TEST_F(ThreeReplicas, QueueLittleForAFollowerThatIsPausedOrFull) {
  constexpr std::size_t mebibyte = 1 << 20;
  cluster.set_load(mebibyte / 8);
  cluster[follower].paused = true;
  cluster.run(400 * millisecond);
  EXPECT_LT(cluster.queued_bytes(), 12 * mebibyte);
  cluster[follower].disk.set_full(true);
  cluster[follower].paused = false;
  cluster.run(400 * millisecond);
  EXPECT_LT(cluster[follower].disk.unsynced_bytes(), 34 * mebibyte);
}

class FourReplicas : public Replicas {
 protected:
  FourReplicas() : Replicas(4) {}

  ReplicaId fourth() const { return other % 4 + 1; }
};

TEST_F(FourReplicas, RideOutAPowerCutThatDestroysTheLeader) {
  cluster.crash(leader, false);
  for (const ReplicaId id : {follower, other, fourth()}) restart(id, MemoryStorage(cluster[id].disk));
  EXPECT_TRUE(makes_progress());
}

TEST_F(FourReplicas, TakeBackAnOldOrEmptyDiskWhileOneIsGone) {
  const MemoryStorage old_disk = cluster[follower].disk;
  cluster.isolate(other);
  cluster.run(3 * second);
  cluster.crash(leader);
  restart(follower, old_disk);
  cluster.heal();
  EXPECT_TRUE(catches_up(follower));
  EXPECT_TRUE(catches_up(other));
  restart(other, {});
  EXPECT_TRUE(catches_up(other));
}

TEST_F(FourReplicas, NeitherCommitNorReadWithOnlyTwo) {
  for (const ReplicaId id : {other, fourth()}) cluster[id].paused = true;
  cluster.run(20 * millisecond);
  const std::size_t committed = cluster.committed_count();
  for (const ReplicaId id : {leader, follower}) cluster.begin_read(id);
  cluster.run(3 * second);
  EXPECT_EQ(cluster.committed_count(), committed);
  EXPECT_EQ(cluster[leader].reads_passed + cluster[follower].reads_passed, 0);
  cluster[other].paused = false;
  EXPECT_TRUE(makes_progress());
  cluster.run(second);
  EXPECT_EQ(cluster[leader].reads_passed + cluster[follower].reads_passed, 2);
}

TEST_F(FourReplicas, ForgetTheAcknowledgmentOfAFollowerThatRestarts) {
  cluster.set_load(0);
  cluster.run(100 * millisecond);
  cluster.crash(fourth());
  const std::size_t committed = cluster.committed_count();
  cluster[other].disk.set_full(true);
  cluster[leader].consensus->propose({0});
  cluster.run(100 * millisecond);
  ASSERT_EQ(cluster[follower].disk.synced_index(), cluster[leader].disk.last().index);
  restart(follower, {});
  cluster[follower].disk.set_full(true);
  cluster.run(200 * millisecond);
  cluster[other].disk.set_full(false);
  cluster.run(second);
  EXPECT_EQ(cluster.committed_count(), committed);
}

TEST(OneReplica, LeadsInANewTermAfterEachStartAndReplaysFromItsCheckpoint) {
  Cluster cluster(1);
  cluster.set_load(small_entry_bytes);
  cluster.run(second);
  const Term term = cluster[1].consensus->leading_term();
  const std::size_t committed = cluster.committed_count();
  ASSERT_GT(committed, 900);
  cluster.crash(1);
  cluster.start(1);
  cluster.begin_read(1);
  cluster.run(second);
  EXPECT_GT(cluster[1].consensus->leading_term(), term);
  EXPECT_GT(cluster[1].applied_count, committed);
  EXPECT_EQ(cluster[1].restores, 1);
  EXPECT_EQ(cluster[1].reads_passed, 1);
}

}  // namespace
}  // namespace grove::testing
