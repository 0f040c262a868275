#include "protocol/relay/packed_join.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/relay/pending_rounds.h"
#include "support/made_up_partials.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::MadeUpSensors;
using testing::same_sums;
using testing::sensor_range;

// Children have runs of neighbouring sensors, so some series are split between two or three.
std::vector<SensorSet> deal_out(const MadeUpSensors& sensors, std::uint32_t longest_run,
                                std::mt19937_64& random) {
  std::vector<SensorSet> children(3);
  for (SensorId first = 0, end = 0, turn = 0; first < sensors.end(); first = end, ++turn) {
    end = std::min<SensorId>(sensors.end(), first + 1 + random() % longest_run);
    children[turn % children.size()].append({first, end});
  }
  return children;
}

TEST(PackedJoin, GivesWhatTheSingleReadingsAddUpTo) {
  std::mt19937_64 random(1);
  for (std::uint32_t turn = 0; turn < 100; ++turn) {
    const MadeUpSensors sensors{40, 1 + turn % 4, turn % 3 * 7};
    const Partial expected = sensors.partial(sensor_range(0, sensors.end()), {10, 16});
    Partial total{expected.rounds, expected.cover};
    clear_sums(total);
    for (const SensorSet& child : deal_out(sensors, 1 + turn % 12, random)) {
      const Round cut = 11 + random() % 5;
      join_sums(total, sensors.partial(child, {cut, 20}), {cut, 16});
      join_sums(total, sensors.partial(child, {7, cut}), {10, cut});
    }
    ASSERT_TRUE(same_sums(total, expected)) << turn;
  }
}

TEST(PackedJoin, AChildThatDisagreesOnAMetricSpoilsNoOtherSeries) {
  const MadeUpSensors sensors{16, 2};
  const RoundRange rounds{0, 3};
  const Partial honest = sensors.partial(sensor_range(0, sensors.end()), rounds);
  for (SeriesId series = 0; series < sensors.series_count; ++series) {
    Partial faulty{rounds, make_cover(sensor_range(100, 101), 0, {{series, 1, max_steps, true, 200}})};
    clear_sums(faulty);
    std::ranges::fill(faulty.records, 0xff);
    std::ranges::fill(faulty.band_counts, 1);
    std::vector<CoverSeries> all = honest.cover->series;
    ++all[series].count;
    SensorSet ids = honest.cover->sensors;
    ids.append(100);
    Partial total{rounds, make_cover(ids, 0, all)};
    clear_sums(total);
    join_sums(total, honest, rounds);
    join_sums(total, faulty, rounds);

    const std::vector<Record> expected = testing::records_of(honest);
    for_each_record(total, [&](std::size_t index, std::uint32_t offset, const Record& record) {
      EXPECT_TRUE(index == series || record == expected[index * rounds.size() + offset]) << series;
    });
    EXPECT_EQ(total.extremes, honest.extremes);
    EXPECT_EQ(total.band_counts, honest.band_counts);
  }
}

// Rounds leave between arrivals, so a slow child brings rounds that its siblings' partials have given
// already.
TEST(PendingRounds, EveryReadingLeavesOnceWhetherItWaitedPackedOrInATable) {
  constexpr std::uint32_t block_rounds = 16;
  constexpr Round end = 4 * block_rounds;
  std::mt19937_64 random(1);
  for (std::uint32_t turn = 0; turn < 60; ++turn) {
    const MadeUpSensors sensors{turn % 2 == 0 ? 40U : 200U, 3, turn % 3 * 2};
    const std::vector<SensorSet> children = deal_out(sensors, std::array{2U, 9U, 30U}[turn / 2 % 3], random);
    std::vector<Round> sent_below(children.size());
    PendingRounds pending(block_rounds);
    std::uint64_t cells = 0;
    while (std::ranges::min(sent_below) < end || !pending.empty()) {
      const std::size_t child = random() % children.size();
      if (Round& first = sent_below[child]; first < end) {
        const RoundRange rounds{first, first + 1 + random() % (block_rounds - first % block_rounds)};
        pending.add(sensors.partial(children[child], rounds));
        first = rounds.end;
      }
      if (Partial partial; !pending.empty() && random() % 2 == 0) {
        ASSERT_TRUE(pending.take(pending.first_round() + 1 + random() % 20, 1 << 20, partial));
        ASSERT_TRUE(same_sums(partial, sensors.partial(partial.cover->sensors, partial.rounds))) << turn;
        cells += partial.cell_count();
      }
    }
    EXPECT_EQ(cells, end * sensors.end());
    EXPECT_EQ(pending.size_bytes(), 0);
  }
}

TEST(PendingRounds, ChildrenWithSeriesOfTheirOwnTakeNoMoreRoomThanTheirPartials) {
  const MadeUpSensors sensors{2000, 1};
  PendingRounds pending(64);
  std::size_t partial_bytes = 0;
  for (SensorId first = 0; first < sensors.end(); first += 500) {
    const Partial partial = sensors.partial(sensor_range(first, first + 500), {0, 4});
    pending.add(partial);
    partial_bytes += partial.size_bytes();
  }
  EXPECT_LT(pending.size_bytes(), partial_bytes * 11 / 10);
}

}  // namespace
}  // namespace grove
