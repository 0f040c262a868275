#include <gtest/gtest.h>

#include "consensus/cluster.h"

namespace grove::testing {
namespace {

// Faults in any order. A disk is swapped only while the log could survive the loss of that one disk.
class Saboteur {
 public:
  Saboteur(Cluster& cluster, std::uint64_t seed) : cluster_(cluster), random_(seed) {}

  void strike() {
    const ReplicaId id = 1 + random_() % cluster_.size();
    if (id == gone_) return;
    Cluster::Replica& replica = cluster_[id];
    if (!replica.consensus) return cluster_.start(id);
    switch (random_() % 12) {
      case 0:
        return cluster_.crash(id, random_() % 2 == 0);
      case 1:
        replica.paused = true;
        return;
      case 2:
        return cluster_.cut(id, 1 + random_() % cluster_.size());
      case 3:
        return cluster_.isolate(id);
      case 4:
        return replica.disk.set_full(true);
      case 5:
        old_disks_[id] = replica.disk;
        return;
      case 6:
        return swap_disk(id);
      case 7:
        return replica.consensus->drop_before(random_() % (replica.consensus->applied_index() + 1));
      case 8:
        return cluster_.begin_read(id);
      default:
        return mend_all();
    }
  }

  void destroy_one() {
    gone_ = 1 + random_() % cluster_.size();
    cluster_.crash(gone_, random_() % 2 == 0);
  }

  std::vector<ReplicaId> remaining() const {
    std::vector<ReplicaId> ids;
    for (ReplicaId id = 1; id <= cluster_.size(); ++id) {
      if (id != gone_) ids.push_back(id);
    }
    return ids;
  }

  void mend_all() {
    cluster_.heal();
    for (const ReplicaId id : remaining()) {
      cluster_[id].paused = false;
      cluster_[id].disk.set_full(false);
      if (!cluster_[id].consensus) cluster_.start(id);
      cluster_.begin_read(id);
    }
  }

 private:
  void swap_disk(ReplicaId id) {
    if (swapped_ != 0 && swapped_ != id &&
        (cluster_[swapped_].applied_count <= committed_at_swap_ || !cluster_[swapped_].is_whole()))
      return;
    cluster_.crash(id, random_() % 2 == 0);
    cluster_[id].disk = random_() % 3 == 0 ? MemoryStorage() : old_disks_[id];
    cluster_[id].applied_count = 0;
    swapped_ = id;
    committed_at_swap_ = cluster_.committed_count();
    if (random_() % 2 == 0) cluster_.start(id);
  }

  Cluster& cluster_;
  std::mt19937_64 random_;
  std::map<ReplicaId, MemoryStorage> old_disks_;
  ReplicaId gone_ = 0;
  ReplicaId swapped_ = 0;
  std::size_t committed_at_swap_ = 0;
};

struct Trial {
  std::uint32_t replica_count;
  bool one_is_destroyed;
  Micros copy_time = 0;
};

// All that an operator may be asked for: to accept the others' logs for a replica that is empty.
void override_empty_replicas(Cluster& cluster, const std::vector<ReplicaId>& ids) {
  for (const ReplicaId id : ids) {
    if (is_empty(cluster[id].disk.last())) cluster[id].consensus->override_restart_rule(1000);
  }
}

void run_seed(Trial trial, std::uint64_t seed) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  Cluster cluster(trial.replica_count, seed);
  cluster.copy_time = trial.copy_time;
  Saboteur saboteur(cluster, seed);
  std::mt19937_64 random(seed);
  for (int fault = 0; fault < 60; ++fault) {
    cluster.set_load(random() % 4 == 0 ? 0 : 16);
    cluster.run(static_cast<Micros>(random() % (random() % 3 == 0 ? 10 : 700)) * millisecond);
    saboteur.strike();
    if (trial.one_is_destroyed && fault == 30 && cluster.committed_count() > 0) saboteur.destroy_one();
  }
  saboteur.mend_all();
  cluster.set_load(16);
  const std::size_t goal = cluster.committed_count() + 10;
  const std::vector<ReplicaId> remaining = saboteur.remaining();
  constexpr Micros time_to_answer = 2 * second;
  cluster.run(time_to_answer);
  override_empty_replicas(cluster, remaining);
  const Micros taken = cluster.run_until([&] {
    return std::ranges::all_of(remaining, [&](ReplicaId id) {
      return cluster[id].applied_count >= goal && cluster[id].open_reads.empty();
    });
  });
  EXPECT_LT(taken, 6 * second - time_to_answer);
}

class RandomFaults : public ::testing::TestWithParam<Trial> {};

// For more seeds: --gtest_repeat=N --gtest_shuffle.
TEST_P(RandomFaults, LoseNoEntryAndEndInProgress) {
  constexpr std::uint64_t seeds = 150;
  const std::uint64_t batch = GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = batch * seeds; seed < (batch + 1) * seeds && !HasFailure(); ++seed)
    run_seed(GetParam(), seed);
}

INSTANTIATE_TEST_SUITE_P(Replicas, RandomFaults,
                         ::testing::Values(Trial{3, false}, Trial{4, false}, Trial{4, true},
                                           Trial{3, false, second}, Trial{4, true, second}),
                         [](const auto& info) {
                           return std::to_string(info.param.replica_count) +
                                  (info.param.one_is_destroyed ? "LessOne" : "") +
                                  (info.param.copy_time != 0 ? "Copying" : "");
                         });

TEST(ReplicaMessages, AreDecodedOrRefusedWhateverTheirBytes) {
  using namespace replica_message;
  const StoredEntry entry{3, std::make_shared<const Bytes>(Bytes{1, 2, 3})};
  const std::vector<Body> bodies{Report{1, true, {2, 3}, 4}, Append{{2, 9}, 5, 11, {entry, entry}},
                                 Checkpoint{{2, 7}, {4, 5}}, Mend{6, {entry}}};
  std::mt19937_64 random(1);
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    Bytes bytes;
    serialize({.term = 3, .body = bodies[round % bodies.size()]}, bytes);
    Bytes again;
    serialize(parse(bytes), again);
    ASSERT_EQ(again, bytes);
    bytes[random() % bytes.size()] = random();
    bytes.resize(bytes.size() - random() % 2);
    try {
      parse(bytes);
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 5'000);
}

}  // namespace
}  // namespace grove::testing
