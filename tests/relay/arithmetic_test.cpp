// Readings take their real way, from a source's backlog through the adder and a merge, and are then held
// against big integers.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "protocol/relay/edge_adder.h"
#include "protocol/relay/pending_rounds.h"
#include "protocol/source/backlog.h"
#include "support/partials.h"

namespace grove {
namespace {

using boost::multiprecision::cpp_int;
using testing::sensor_range;
using testing::uniform_partial;

constexpr std::uint32_t block_rounds = 4;

// Count, sum and sum of squares for each round of a block.
using Moments = std::array<std::array<cpp_int, 3>, block_rounds>;

void add_source(SensorRange ids, std::uint64_t steps, std::mt19937_64& random, PendingRounds& pending,
                Moments& truth) {
  const std::uint32_t count = ids.end - ids.first;
  Backlog backlog(std::vector<SourceSensor>(count, {.steps = steps}));
  for (Round round = 0; round < block_rounds; ++round) {
    std::vector<std::uint64_t> row(count);
    for (std::uint64_t& value : row) {
      value = random() % 16 == 0 ? no_reading : random() % 2 == 0 ? steps : random() % (steps + 1);
      if (value == no_reading) continue;
      truth[round][0] += 1;
      truth[round][1] += value;
      truth[round][2] += cpp_int(value) * value;
    }
    backlog.push(round, row);
  }
  EdgeAdder adder(sensor_range(ids.first, ids.end), {.runs = {{count, 0, steps}}});
  RowCoder encoder(backlog.layout());
  RowCoder decoder(adder.layout());
  Readings readings;
  Partial partial;
  for (Round first = 0; first < block_rounds; first = readings.rounds.end) {
    Bytes frame;
    ByteWriter out(frame);
    encode_coded_readings(out, 0, first, backlog.rows({first, first + 1 + random() % block_rounds}), 1 << 30,
                          encoder);
    ByteReader in{ByteView(frame).subspan(1)};
    decode_coded_readings(in, decoder, readings);
    adder.add_up(readings, readings.rounds, partial);
    pending.add(partial);
  }
}

bool sums_are_exact(const std::vector<std::uint32_t>& source_sizes, std::uint64_t steps, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  PendingRounds pending(block_rounds);
  Moments truth;
  SensorId next_id = 0;
  for (const std::uint32_t size : source_sizes) {
    add_source({next_id, next_id + size}, steps, random, pending, truth);
    next_id += size;
  }
  Moments merged;
  for (Partial partial; !pending.empty() && pending.take(no_round, random() % 64, partial);) {
    for_each_record(partial, [&](std::size_t /*series*/, std::uint32_t offset, const Record& record) {
      merged[partial.rounds.first + offset] = {record.count, record.sum, record.sum_squares};
    });
  }
  return merged == truth;
}

TEST(Arithmetic, IsExactForEveryWidthOfReading) {
  for (unsigned bits = 1; bits <= 53; ++bits) {
    EXPECT_TRUE(sums_are_exact({300, 1}, (std::uint64_t{1} << bits) - 1, bits)) << bits;
    EXPECT_TRUE(sums_are_exact({300, 1}, std::uint64_t{1} << bits, bits)) << bits;
  }
}

TEST(Arithmetic, IsExactForAnySourcesAndSteps) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    const auto sizes =
        *rc::gen::nonEmpty(rc::gen::container<std::vector<std::uint32_t>>(rc::gen::inRange(1U, 40U)));
    RC_ASSERT(sums_are_exact(sizes, *rc::gen::inRange<std::uint64_t>(1, max_steps + 1), seed));
  }));
}

TEST(Arithmetic, IsExactForCountsPastSixteenBits) {
  EXPECT_TRUE(sums_are_exact({80'000, 60'000}, max_steps, 1));
  EXPECT_TRUE(sums_are_exact({80'000, 60'000}, (1 << 28) - 1, 1));
}

TEST(EdgeAdder, RefusesAReadingOutOfRange) {
  for (const std::uint64_t steps : {100U, 100'000U}) {
    for (const std::uint32_t count : {1U, 70U, 300U}) {
      EdgeAdder adder(sensor_range(0, count), {.runs = {{count, 0, steps}}});
      RowLayout lax;
      lax.add_sensors(count, steps + 1);
      std::vector<std::uint64_t> values(count, steps);
      ++values.back();
      Readings readings{{0, 1}, true};
      ASSERT_TRUE(lax.to_cells(values, readings.rows.with_room(lax.columns())));
      Partial partial;
      EXPECT_THROW(adder.add_up(readings, {0, 1}, partial), MalformedInput);
    }
  }
}

TEST(EdgeAdder, RefusesHalfAWideReading) {
  EdgeAdder adder(sensor_range(0, 1), {.runs = {{1, 0, 100'000}}});
  Readings readings{{0, 1}, true};
  readings.rows.with_room(2)[0] = absent_cell;
  Partial partial;
  EXPECT_THROW(adder.add_up(readings, {0, 1}, partial), MalformedInput);
}

TEST(PendingRounds, NeverMergesTwoReadingsOfOneSensor) {
  PendingRounds pending(block_rounds);
  pending.add(uniform_partial(sensor_range(0, 3), {0, 1}));
  pending.add(uniform_partial(sensor_range(2, 5), {0, 1}));
  Partial partial;
  EXPECT_FALSE(pending.take(no_round, 1000, partial));
}

// Every series of a sensor's own, with `value` in each round.
Partial partial_of_series(SensorRange ids, SeriesId first_series, RoundRange rounds, std::uint64_t value) {
  std::vector<CoverSeries> series;
  for (SensorId id = ids.first; id < ids.end; ++id)
    series.push_back({first_series + id - ids.first, 1, 1000});
  Partial partial{rounds, make_cover(sensor_range(ids.first, ids.end), 0, series)};
  pack_records(partial, [&](std::size_t index, std::uint32_t offset) {
    return Record{1, value + index, value + rounds.first + offset};
  });
  return partial;
}

TEST(PendingRounds, ABacklogTakesNoMoreThanItsPartialsOrItsTotalsAndAddsUp) {
  constexpr std::uint32_t series_count = 200;
  constexpr Round end = 50 * block_rounds;
  constexpr std::size_t totals_bytes = end * series_count * SumTable::cell_bytes;
  for (const std::uint32_t children : {1U, 2U, 30U}) {
    PendingRounds pending(block_rounds);
    std::size_t partial_bytes = 0;
    for (std::uint32_t child = 0; child < children; ++child) {
      for (Round first = 0; first < end; first += block_rounds) {
        const Partial partial = partial_of_series({child * series_count, (child + 1) * series_count}, 0,
                                                  {first, first + block_rounds}, child);
        pending.add(partial);
        partial_bytes += partial.records.size();
      }
    }
    EXPECT_LT(pending.size_bytes(), std::min(partial_bytes, totals_bytes) * 5 / 4) << children;

    const std::uint64_t values = children * (children - 1) / 2;
    std::size_t right_records = 0;
    for (Partial partial; !pending.empty() && pending.take(no_round, 2000, partial);) {
      for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
        const bool is_right = record.count == children && record.sum == values + children * index &&
                              record.sum_squares == values + children * (partial.rounds.first + offset);
        right_records += is_right ? 1 : 0;
      });
    }
    EXPECT_EQ(right_records, end * series_count) << children;
    EXPECT_EQ(pending.size_bytes(), 0);
  }
}

TEST(PendingRounds, SkipsCountTowardItsSize) {
  Partial partial = uniform_partial(sensor_range(0, 10'000), {0, 1}, 1, 0);
  for (SensorId id = 0; id < 10'000; id += 2) partial.skips.push_back({id, 0, 1});
  PendingRounds pending(block_rounds);
  pending.add(partial);
  EXPECT_GE(pending.size_bytes(), 5000 * sizeof(Skip));
  ASSERT_TRUE(pending.take(no_round, 1000, partial));
  EXPECT_EQ(pending.size_bytes(), 0);
}

}  // namespace
}  // namespace grove
