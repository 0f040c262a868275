#include <gtest/gtest.h>

#include <random>
#include <set>

#include "protocol/relay/pending_rounds.h"
#include "protocol/relay/skip_namer.h"
#include "protocol/relay/spare_capacity.h"
#include "support/summed_readings.h"

namespace grove {
namespace {

using testing::partial_of;
using testing::ValueOf;

// One source's rounds, as its relay names them.
class NamedSource {
 public:
  explicit NamedSource(SensorRange ids) : ids_(ids) {}

  Partial next(Round count, Micros now, const ValueOf& value_of) {
    const Round first = std::exchange(end, end + count);
    Partial partial = partial_of(ids_, {first, end}, 100, value_of);
    if (!cover_) cover_ = partial.cover;
    partial.cover = cover_;
    namer_.name(partial, now);
    return partial;
  }

  Round end = 0;

 private:
  SensorRange ids_;
  CoverRef cover_;
  SkipNamer namer_;
};

TEST(SkipNamer, ASensorIsSilentUntilItIsHeardAndAgainASecondAfter) {
  NamedSource source({0, 3});
  // One never reports, one stops after round 9, and one reports every 80 rounds.
  const ValueOf value_of = [](SensorId id, Round round) {
    return (id == 1 && round < 10) || (id == 2 && round % 80 == 0) ? 1 : no_reading;
  };
  for (Round round = 0; round < 200; ++round) {
    const Partial partial = source.next(1, static_cast<Micros>(round) * second / 40, value_of);
    EXPECT_TRUE(partial.silent.contains(0) && partial.names_all);
    EXPECT_EQ(partial.silent.contains(1), round >= 49) << round;
    EXPECT_EQ(partial.silent.contains(2), round % 80 != 0) << round;
    EXPECT_EQ(partial.silent.size() + partial.skips.size() + reading_count(partial), 3);
  }
}

TEST(SkipNamer, NamesEverySkipAtFortyRoundsASecondAndFewAtThousands) {
  for (const Micros rounds_per_s : {40, 10'000}) {
    std::mt19937_64 random(1);
    NamedSource source({0, 100});
    unsigned named = 0;
    for (Micros round = 0; round < 20'000; ++round) {
      const Partial partial = source.next(1, round * second / rounds_per_s, [&](SensorId id, Round) {
        return id == 7 || random() % 2 == 0 ? no_reading : 1;
      });
      named += partial.names_all ? 1 : 0;
      ASSERT_TRUE(partial.silent.contains(7));
    }
    EXPECT_TRUE(rounds_per_s == 40 ? named == 20'000 : named < 2500) << named;
  }
}

TEST(PendingRounds, MergedNamesAreTrueAndNoDeadSensorPassesForHeard) {
  constexpr Round block = 16;
  constexpr Round rounds = 200 * block;
  constexpr Round rounds_per_s = 10;
  std::mt19937_64 random(1);
  std::set<std::pair<SensorId, Round>> readings;
  PendingRounds pending(block);
  for (SensorId first = 0; first < 12; first += 4) {
    std::uint64_t dead = 1;
    for (NamedSource source({first, first + 4}); source.end < rounds;) {
      if (random() % 8 == 0) dead ^= 1U << random() % 4;
      const auto now = static_cast<Micros>(source.end * second / rounds_per_s);
      Partial partial = source.next(std::min(1 + random() % 4, block - source.end % block), now,
                                    [&](SensorId id, Round round) {
                                      if ((dead >> id % 4 & 1) != 0 || random() % 4 == 0) return no_reading;
                                      readings.emplace(id, round);
                                      return std::uint64_t{1};
                                    });
      if (random() % 16 == 0) partial.drop_skips();
      pending.add(partial);
    }
  }
  std::set<bool> kinds;
  for (Partial partial; !pending.empty() && pending.take(no_round, random() % 40, partial);) {
    kinds.insert(partial.names_all);
    std::uint64_t unnamed = partial.cell_count() - reading_count(partial);
    for_each_skip(partial, [&](const Skip& skip) {
      for (Round offset = skip.first; offset < skip.end; ++offset, --unnamed)
        EXPECT_FALSE(readings.contains({skip.sensor, partial.rounds.first + offset}));
    });
    EXPECT_TRUE(unnamed == 0 || !partial.names_all);
    // A second, and the longest partial of a source on either side.
    const Round earliest = partial.rounds.first - std::min(partial.rounds.first, rounds_per_s + 4);
    partial.cover->sensors.for_each([&](SensorId id) {
      const bool was_heard =
          readings.lower_bound({id, earliest}) != readings.lower_bound({id, partial.rounds.end + 4});
      EXPECT_TRUE(was_heard || partial.silent.contains(id));
    });
  }
  EXPECT_EQ(kinds.size(), 2);
  EXPECT_EQ(pending.size_bytes(), 0);
}

TEST(PendingRounds, ABacklogKeepsOnlyItsFirstSingleSkips) {
  PendingRounds pending(4);
  const ValueOf every_second = [](SensorId id, Round round) {
    return (id + round) % 2 == 0 ? no_reading : 1;
  };
  for (int pass = 0; pass < 2; ++pass) {
    for (Round round = 0; round < 1000; round += 4)
      pending.add(partial_of({0, 1000}, {round, round + 4}, 100, every_second));
    EXPECT_LT(pending.size_bytes(), 2 << 20);
    for (Partial partial; !pending.empty() && pending.take(no_round, 1000, partial);) {
      EXPECT_EQ(partial.names_all, partial.rounds.end <= 128);
      EXPECT_EQ(reading_count(partial), 2000);
    }
  }
}

TEST(SpareCapacity, AHalfUsedLinkHasSomeUnlessSourcesAreHeldBackAndAFullOneNone) {
  for (const auto& [percent, is_loaded] : {std::pair{50, false}, {50, true}, {95, false}}) {
    Pacer pacer(0.1);
    SpareCapacity spare;
    for (Micros now = 0; now < 10 * second; now += pacer.time_for(Pacer::with_headers(500)) * 100 / percent) {
      const std::size_t bytes = spare.measure(pacer, 0, is_loaded, now);
      EXPECT_TRUE(now < 2 * second || (percent == 50 && !is_loaded ? bytes > 1000 : bytes == 0)) << bytes;
      pacer.on_write(500, now);
    }
  }
}

}  // namespace
}  // namespace grove
