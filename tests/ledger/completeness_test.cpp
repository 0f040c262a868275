#include "protocol/ledger/completeness.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/ledger/cohorts.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::sensor_range;

TEST(Completeness, IsTheLeastSealOfEachSeriesThroughAnyChanges) {
  struct Source {
    std::vector<Completeness::Stake> stakes;
    Round seal = 0;
  };
  constexpr SeriesId series_count = 12;
  std::mt19937 random(1);
  Completeness completeness;
  completeness.set_series_count(series_count);
  std::map<Completeness::SourceId, Source> sources;
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 12 >= sources.size()) {
      Source source;
      while (random() % 4 != 0)
        source.stakes.push_back({static_cast<SeriesId>(random() % series_count), random() % 50});
      ASSERT_TRUE(sources.emplace(completeness.add(source.stakes), source).second);
    }
    const auto chosen = std::next(sources.begin(), static_cast<std::ptrdiff_t>(random() % sources.size()));
    if (random() % 3 == 0) {
      completeness.remove(chosen->first);
      sources.erase(chosen);
    } else {
      completeness.set_seal(chosen->first, chosen->second.seal = random() % 100);
    }
    if (random() % 2 == 0) continue;
    std::vector<Round> expected(series_count, no_round);
    for (const auto& [id, source] : sources) {
      for (const auto& [series, first] : source.stakes)
        expected[series] = std::min(expected[series], std::max(source.seal, first));
    }
    ASSERT_EQ(completeness.complete_below(), expected);
  }
}

TEST(Cohorts, OnlyAChangeOfLeasesLooksAtSensorsAndOnlyAtThoseNearIt) {
  Frontiers frontiers;
  frontiers.grow(100'000, 0);
  std::size_t looks = 0;
  const Cohorts::Rules rules{[&](SensorId one, SensorId other) {
                               ++looks;
                               return frontiers.are_alike(one, other);
                             },
                             [](SensorId) { return Completeness::Stake{}; }};
  Cohorts cohorts;
  cohorts.completeness().set_series_count(1);
  cohorts.update(frontiers, rules);

  looks = 0;
  frontiers.open(sensor_range(10, 20), 1);
  for (Round round = 0; round < 5; ++round) {
    ASSERT_TRUE(frontiers.take(testing::uniform_partial(sensor_range(10, 20), {round, round + 1}, 1)));
    cohorts.update(frontiers, rules);
  }
  EXPECT_LT(looks, 1000);
  std::vector<SensorRange> ranges;
  cohorts.for_each([&](const Cohorts::Cohort& cohort) { ranges.push_back(cohort.sensors); });
  EXPECT_EQ(ranges.at(1), (SensorRange{10, 20}));
  EXPECT_EQ(ranges.back().end, 100'000);
}

TEST(Frontiers, DoNotDependOnWhenTheyWereLastAsked) {
  Frontiers frontiers;
  frontiers.grow(1, 0);
  EXPECT_EQ(frontiers.spoken_below(), 0);
  frontiers.postpone(0, 7);
  EXPECT_EQ(frontiers.spoken_below(), 7);
}

TEST(Frontiers, KeepNoCoverAlive) {
  Frontiers frontiers;
  frontiers.grow(2, 0);
  frontiers.open(sensor_range(0, 2), 1);
  const Partial partial = testing::uniform_partial(sensor_range(0, 2), {0, 1}, 1);
  ASSERT_TRUE(frontiers.take(partial));
  EXPECT_EQ(partial.cover.use_count(), 1);
}

}  // namespace
}  // namespace grove
