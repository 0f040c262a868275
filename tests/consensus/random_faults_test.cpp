#include <gtest/gtest.h>

#include "consensus/saboteur.h"

namespace grove::testing {
namespace {

struct Trial {
  std::uint32_t replica_count;
  bool one_is_destroyed;
  Micros copy_time = 0;
};

void run_seed(Trial trial, std::uint64_t seed) {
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

TEST_P(RandomFaults, LoseNoEntryAndEndInProgress) {
  for_each_seed(150, std::bind_front(run_seed, GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Replicas, RandomFaults,
                         ::testing::Values(Trial{3, false}, Trial{4, false}, Trial{4, true},
                                           Trial{3, false, second}, Trial{4, true, second}, Trial{5, false},
                                           Trial{5, true, second}),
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
