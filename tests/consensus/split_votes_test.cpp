#include <gtest/gtest.h>

#include <algorithm>

#include "consensus/cluster.h"

namespace grove::testing {
namespace {

struct Strain {
  std::uint32_t replicas = 0;
  Micros sync_time = 0;     // Of a new term.
  Micros longest_turn = 0;  // For which a replica's loop reads nothing.
};

struct Election {
  Micros time = 0;
  Term terms = 0;
};

// Kills the leader, and lets the others run only between turns of random length.
Election elect_after_kill(const Strain& strain, std::uint64_t seed) {
  Cluster cluster(strain.replicas, seed);
  // An idle log is the same everywhere, so that only the timing decides.
  cluster.set_load(seed % 2 == 0 ? 16 : 0);
  cluster.run_until([&] { return cluster.leader() != 0; });
  cluster.run(200 * millisecond);
  const ReplicaId killed = cluster.leader();
  const Term term = cluster[killed].consensus->leading_term();
  for (ReplicaId id = 1; id <= cluster.size(); ++id) cluster[id].term_sync_time = strain.sync_time;
  cluster.crash(killed);

  std::mt19937_64 random(seed);
  std::map<ReplicaId, Micros> turn_left;
  const Micros time = cluster.run_until([&] {
    if (cluster.leader() != 0) return true;
    for (ReplicaId id = 1; id <= cluster.size(); ++id) {
      cluster[id].paused = (turn_left[id] -= millisecond) > 0;
      if (!cluster[id].paused) turn_left[id] = static_cast<Micros>(random() % (strain.longest_turn + 1));
    }
    return false;
  });
  return {time, cluster[cluster.leader()].consensus->leading_term() - term};
}

void expect_no_split_vote(const Strain& strain) {
  std::vector<Micros> times;
  int splits = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const Election election = elect_after_kill(strain, seed);
    times.push_back(election.time);
    splits += election.terms > 1 ? 1 : 0;
  }
  std::ranges::sort(times);
  ::testing::Test::RecordProperty("median_ms", static_cast<int>(times[times.size() / 2] / millisecond));
  ::testing::Test::RecordProperty("longest_ms", static_cast<int>(times.back() / millisecond));
  ::testing::Test::RecordProperty("splits", splits);
  EXPECT_EQ(splits, 0);
}

TEST(NoVoteSplits, WithSlowSyncs) { expect_no_split_vote({3, 40 * millisecond, 0}); }

TEST(NoVoteSplits, WithBusyLoops) { expect_no_split_vote({3, 0, 50 * millisecond}); }

TEST(NoVoteSplits, WithSlowSyncsAndBusyLoops) {
  expect_no_split_vote({3, 40 * millisecond, 50 * millisecond});
}

TEST(NoVoteSplits, AmongFourReplicas) { expect_no_split_vote({4, 40 * millisecond, 50 * millisecond}); }

TEST(NoVoteSplits, AmongFiveReplicas) { expect_no_split_vote({5, 40 * millisecond, 50 * millisecond}); }

}  // namespace
}  // namespace grove::testing
