// Checksums keep damage away from these decoders, so this is the second line: whatever they accept must
// be safe to apply the rest of the log to, and whatever they refuse must be refused as malformed.
#include <gtest/gtest.h>

#include "fuzz/mutation.h"
#include "sim/scenario.h"
#include "support/collector_rig.h"

namespace grove::fuzz {
namespace {

constexpr unsigned trials_per_log = 400;
constexpr std::size_t entries_after_damage = 10;

std::vector<Bytes> real_log(std::uint64_t seed) {
  constexpr Micros length = 4 * second;
  sim::Random choices(seed);
  const CampusFile file = sim::random_campus(choices);
  sim::World world(choices.bits(), build_campus(file), 1, 500);
  world.workload = {.period = 500 * millisecond, .skip_one_in = 4};
  sim::add_clients(world, world.workload.tick_at(length));
  world.network.at(length / 4, [&] { world.clients.front().crash(); });
  world.network.run_until(length);

  std::vector<Bytes> log;
  testing::MemoryStorage& disk = world.replicas.front().disk;
  for (const StoredEntry& entry : disk.read(disk.base().index + 1, max_entry_bytes)) {
    if (!entry.content->empty()) log.push_back(*entry.content);
  }
  return log;
}

bool is_accepted(const Bytes& checkpoint, std::span<const Bytes> entries) try {
  static const std::shared_ptr<const Campus> unused_campus = testing::six_sensors();
  testing::CollectorRig rig(unused_campus);
  rig.collector.restore(0, checkpoint);
  rig.proposed.assign(entries.begin(), entries.end());
  rig.commit();
  rig.collector.poll(0);
  return true;
} catch (const MalformedInput&) {
  return false;
}

void fuzz_stored(bool damage_checkpoint) {
  std::map<bool, std::uint64_t> outcomes;
  for (std::uint64_t seed = 1; seed <= seed_count(20); ++seed) {
    const std::vector<Bytes> log = real_log(seed);
    testing::CollectorRig rig;
    std::vector<Bytes> checkpoints;
    for (const Bytes& entry : log) {
      checkpoints.push_back(rig.collector.checkpoint());
      rig.proposed = {entry};
      rig.commit();
    }
    sim::Random random(seed);
    for (unsigned trial = 0; trial < trials_per_log; ++trial) {
      // The early entries hold the campus, the plan and the attaches.
      const std::size_t first =
          random.below(random.one_in(2) ? log.size() : std::min<std::size_t>(log.size(), 6));
      const auto rest = std::span(log).subspan(first, std::min(entries_after_damage, log.size() - first));
      Bytes checkpoint = checkpoints[first];
      std::vector<Bytes> entries(rest.begin(), rest.end());
      mutate(damage_checkpoint ? checkpoint : entries.front(), random);
      ASSERT_NO_THROW(++outcomes[is_accepted(checkpoint, entries)]) << "seed " << seed << ", trial " << trial;
    }
  }
  EXPECT_GT(outcomes[true], 100);
  EXPECT_GT(outcomes[false], 100);
}

TEST(Damaged, LogEntries) { fuzz_stored(false); }
TEST(Damaged, Checkpoints) { fuzz_stored(true); }

}  // namespace
}  // namespace grove::fuzz
