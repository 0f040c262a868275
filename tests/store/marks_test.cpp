#include "store/marks.h"

#include <gtest/gtest.h>

#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {
namespace {

using Heard = std::set<std::pair<Round, SensorId>>;

Partial random_partial(RoundRange rounds, sim::Random& random, Heard& heard) {
  Partial partial{rounds};
  SensorSet covered;
  for (SensorId id = 0; id < 30; ++id) {
    if (id != 0 && random.one_in(5)) continue;
    covered.append(id);
    if (random.one_in(5)) {
      partial.silent.append(id);
      continue;
    }
    const bool may_skip = random.one_in(3);
    for (std::uint32_t offset = 0; offset < rounds.size(); ++offset) {
      if (may_skip && random.one_in(3)) {
        partial.skips.push_back({id, offset, offset + 1});
      } else {
        heard.emplace(rounds.first + offset, id);
      }
    }
  }
  normalize_skips(partial.skips);
  partial.cover = make_cover(covered, 0, {{0, covered.size(), 99}});
  return partial;
}

TEST(Marks, GiveBackWhoWasHeardFromTailsAndBlocks) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    sim::Random random(seed);
    MemoryFolder folder;
    Store store(folder, {.chunk_cells = 4, .page_bytes = 200, .tail_bytes = 50'000});
    Heard truth;
    Round end = 0;
    for (LogIndex index = 1; index < 40; ++index) {
      const RoundRange rounds{end, end + 1 + random.below(random.pick({1, 10, 150}))};
      end = rounds.end;
      ASSERT_TRUE(store.append({index}, [&](Batch& batch) {
        add_marks(batch, random_partial(rounds, random, truth));
        // As a supplement does that meets a row's mark.
        add_heard(batch, {0, 1}, {rounds.first, rounds.first + 1});
        truth.emplace(rounds.first, 0);
      }));
      settle(store);
    }
    for (int turn = 0; turn < 50; ++turn) {
      const Round first = random.below(end);
      const RoundRange asked{first, first + 1 + random.below(3)};
      Heard found;
      for_each_heard(store.snapshot(), asked, [&](SensorRange sensors, RoundRange rounds) {
        for (Round round = rounds.first; round < rounds.end; ++round) {
          for (SensorId id = sensors.first; id < sensors.end; ++id) found.emplace(round, id);
        }
      });
      ASSERT_EQ(found, Heard(truth.lower_bound({asked.first, 0}), truth.lower_bound({asked.end, 0})));
    }
    EXPECT_FALSE(store.snapshot().first_occupied({0, no_round})) << "marks are no readings";
  }
}

}  // namespace
}  // namespace grove::store
