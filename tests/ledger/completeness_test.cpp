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

TEST(Cohorts, AskOnlyAboutWhatHasChanged) {
  constexpr SensorId sensor_count = 100'000;
  Campus campus;
  campus.series.push_back({});
  // The first rounds of sensors that an edit has added are asked for one by one.
  campus.sensors = IdTable<Sensor>(std::vector<Sensor>(sensor_count, {.added_in = 2}));
  const std::array ends{sensor_count};
  Frontiers frontiers;
  frontiers.grow(sensor_count, 50);
  frontiers.bring_back(10, 0);
  LeaseTable leases;
  std::size_t sensors_asked = 0;
  std::size_t cohorts_asked = 0;
  const auto standing_of = [&](const Cohort& cohort) {
    ++cohorts_asked;
    const Lease* const holder = leases.at(cohort.holder);
    return Cohorts::Standing{
        std::min(frontiers.frontier(cohort.place), holder ? holder->seal.below : no_round)};
  };
  const auto first_round_of = [&](SensorId) {
    ++sensors_asked;
    return Round{0};
  };
  const Cohorts::Rules rules{frontiers, leases, campus, ends, standing_of, first_round_of};
  Cohorts cohorts;
  EXPECT_EQ(cohorts.closed_by_series(rules).at(0), 0);

  sensors_asked = 0;
  frontiers.open(sensor_range(10, 11), 1);
  leases.set_holder(10, leases.add({.token = 7, .sensors = sensor_range(10, 11), .seal = {3}}));
  cohorts.closed_by_series(rules);
  cohorts_asked = 0;
  for (Round round = 0; round < 5; ++round) {
    ASSERT_TRUE(frontiers.take(testing::uniform_partial(sensor_range(10, 11), {round, round + 1}, 1)));
    EXPECT_EQ(cohorts.closed_by_series(rules).at(0), std::min<Round>(round + 1, 3));
  }
  leases.edit(7)->seal = {4};
  EXPECT_EQ(cohorts.closed_by_series(rules).at(0), 4);
  cohorts.closed_by_series(rules);
  EXPECT_EQ(cohorts_asked, 6);
  EXPECT_LT(sensors_asked, 1000);
  std::vector<SensorRange> ranges;
  cohorts.for_each(rules, [&](const Cohort& cohort) { ranges.push_back(cohort.sensors); });
  EXPECT_EQ(ranges.at(1), (SensorRange{10, 11}));
  EXPECT_EQ(ranges.back().end, sensor_count);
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
