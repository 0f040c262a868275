#include "model/moments/partial_codec.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

#include "model/moments/running_record.h"
#include "support/partials.h"
#include "support/summed_readings.h"

namespace grove {
namespace {

using testing::partial_of;
using testing::records_of;
using testing::sensor_range;
using testing::uniform_partial;
using testing::ValueOf;

constexpr std::size_t max_header_bytes = 8;

Bytes encode_one(PartialEncoder& encoder, const Partial& partial, std::size_t max_skip_bytes = 1 << 30) {
  Bytes bytes;
  ByteWriter out(bytes);
  encoder.encode(out, partial, max_skip_bytes);
  return bytes;
}

Partial decode_one(PartialDecoder& decoder, const Bytes& bytes) {
  ByteReader in(bytes);
  Partial partial;
  decoder.decode(in, partial);
  require_format(in.done(), "bytes are left over");
  return partial;
}

struct PartialCodec : ::testing::Test {
  // Checks that it comes back unchanged, and returns the bytes that it took.
  std::size_t send(const Partial& sent) {
    const Bytes bytes = encode_one(encoder, sent);
    const Partial got = decode_one(decoder, bytes);
    EXPECT_EQ(got.rounds, sent.rounds);
    EXPECT_TRUE(*got.cover == *sent.cover && got.silent == sent.silent && got.skips == sent.skips);
    EXPECT_EQ(got.names_all, sent.names_all);
    EXPECT_TRUE(records_of(got) == records_of(sent) && got.extremes == sent.extremes);
    return bytes.size();
  }
  // Of 24 sensors, after as many rounds to learn from.
  double bits_per_record(const ValueOf& value_of) {
    constexpr Round rounds = 512;
    std::size_t bytes = 0;
    for (int part = 0; part < 2; ++part, next_round += rounds) {
      Partial partial = partial_of({0, 24}, {next_round, next_round + rounds}, 16'500, value_of);
      partial.drop_skips();
      bytes = send(partial);
    }
    return 8.0 * static_cast<double>(bytes) / rounds;
  }
  std::uint64_t room(SensorId id) { return 6000 + id * 27 + random() % 15; }

  // Calm values, steps, rails, counters, noise and dead sensors, in a new mix for each call.
  ValueOf any_values(std::uint64_t steps) {
    const std::uint64_t level = random() % (steps + 1);
    const std::uint64_t skips_of_8 = random() % 2 * (random() % 9);
    const std::uint64_t dead = random() % 2 * random();
    return [=, this, kind = random() % 6](SensorId id, Round round) {
      if ((dead >> id % 64 & 1) != 0 || random() % 8 < skips_of_8) return no_reading;
      const std::array kinds{level,
                             std::min(steps, level + random() % 4),
                             round % 2 * steps,
                             random() % 2 * steps,
                             (level + round * id) % (steps + 1),
                             random() % (steps + 1)};
      return kinds[kind];
    };
  }
  Partial any_partial(std::uint64_t steps) {
    const auto first = static_cast<SensorId>(random() % 3);
    if (random() % 8 == 0) next_round = random() % 4 == 0 ? no_round - 5000 : random() % 1000;
    const RoundRange rounds{next_round, next_round += 1 + random() % 3 * (random() % 20)};
    const auto count = static_cast<SensorId>(random() % 8 == 0 ? 1 + random() % 60 : 1 + first * 5);
    Partial partial = partial_of({first, first + count}, rounds, steps, any_values(steps), 2);
    std::erase_if(partial.skips, [&](const Skip& skip) {
      const bool is_silent = skip.end - skip.first == rounds.size() && random() % 4 != 0;
      if (is_silent) partial.silent.append(skip.sensor);
      return is_silent;
    });
    if (random() % 4 == 0) partial.drop_skips();
    return partial;
  }

  std::mt19937_64 random{1};
  Round next_round = 0;
  PartialEncoder encoder;
  PartialDecoder decoder;
};

TEST_F(PartialCodec, AnyReadingsOfAnyWidthComeBackUnchanged) {
  for (unsigned bits = 0; bits <= 53; ++bits) {
    for (int left = 300; left > 0 && !HasFailure(); --left) send(any_partial(std::uint64_t{1} << bits));
  }
}

TEST_F(PartialCodec, ExtremesOfAnyWidthComeBackWithTheirSensors) {
  for (unsigned bits = 0; bits <= 53; ++bits) {
    for (int left = 100; left > 0 && !HasFailure(); --left) {
      const std::uint64_t steps = std::uint64_t{1} << bits;
      std::map<std::pair<SensorId, Round>, std::uint64_t> drawn;
      const ValueOf value_of = [&, draw = any_values(steps)](SensorId id, Round round) {
        return drawn.try_emplace({id, round}, draw(id, round)).first->second;
      };
      const RoundRange rounds{next_round, next_round += 2 + random() % 9};
      Partial partial = partial_of({7, static_cast<SensorId>(8 + random() % 30)}, rounds, steps, value_of, 2);
      testing::add_extremes(partial, value_of, 2);
      send(partial);
      EXPECT_TRUE(slice(partial, {rounds.first + 1, rounds.end}).extremes ==
                  std::vector(partial.extremes.begin() + 1, partial.extremes.end()));
    }
  }
}

TEST_F(PartialCodec, ImpossibleExtremesAreRefused) {
  const ValueOf value_of = [](SensorId id, Round) { return 10 + id; };
  for (const Extremes wrong : {Extremes{10, 101, 0, 2}, {12, 12, 0, 2}, {10, 10, 0, 2}, {10, 12, 0, 3}}) {
    Partial partial = partial_of({0, 3}, {0, 1}, 100, value_of);
    testing::add_extremes(partial, value_of);
    partial.extremes = {wrong};
    EXPECT_THROW(decode_one(decoder = {}, encode_one(encoder = {}, partial)), MalformedInput);
  }
}

TEST_F(PartialCodec, TheSizeOfExtremesFollowsTheSpread) {
  const auto bits_of_extremes = [&](const ValueOf& draw) {
    constexpr Round rounds = 512;
    std::vector<std::uint64_t> values(24 * rounds);
    values.reserve(std::size_t{24} * rounds);
    for (std::size_t cell = 0; cell < values.size(); ++cell) values[cell] = draw(cell % 24, 0);
    const ValueOf value_of = [&](SensorId id, Round round) { return values[round * 24 + id]; };
    Partial partial = partial_of({0, 24}, {0, rounds}, 16'500, value_of);
    const std::size_t without = encode_one(encoder = {}, partial).size();
    testing::add_extremes(partial, value_of);
    return 8.0 * static_cast<double>(encode_one(encoder = {}, partial).size() - without) / rounds;
  };
  EXPECT_LT(bits_of_extremes([&](SensorId id, Round) { return room(id); }), 24);
  EXPECT_LT(bits_of_extremes([&](SensorId, Round) { return random() % 16'501; }), 44);
}

// Series 0 has no bands, and the others have 2 and 64.
Partial partial_with_bands(RoundRange rounds, std::uint32_t sensors_each, const ValueOf& value_of) {
  std::vector<std::vector<std::uint64_t>> edges{{}, {50}, std::vector<std::uint64_t>(63)};
  std::iota(edges[2].begin(), edges[2].end(), 20);
  std::vector<CoverSeries> series;
  std::vector<RunningRecord> records(edges.size() * rounds.size());
  for (SeriesId id = 0; id < edges.size(); ++id) {
    series.push_back({id, sensors_each, 100, id == 1, band_count(edges[id])});
    for (SensorId sensor = id * sensors_each; sensor < (id + 1) * sensors_each; ++sensor) {
      for (Round offset = 0; offset < rounds.size(); ++offset) {
        if (const std::uint64_t value = value_of(sensor, offset); value != no_reading)
          records[id * rounds.size() + offset].add(sensor, value, edges[id]);
      }
    }
  }
  Partial partial{.rounds = rounds,
                  .cover = make_cover(sensor_range(0, 3 * sensors_each), 0, series),
                  .names_all = false};
  pack_running_records(partial, [&](std::size_t index, std::uint32_t offset) -> const RunningRecord& {
    return records[index * rounds.size() + offset];
  });
  return partial;
}

TEST_F(PartialCodec, BandCountsComeBackWholeAndInSlices) {
  for (int left = 500; left > 0 && !HasFailure(); --left) {
    const RoundRange rounds{next_round, next_round += 2 + random() % 9};
    const Partial whole =
        partial_with_bands(rounds, 1 + random() % (left % 2 == 0 ? 2 : 300), any_values(100));
    for (const Partial& partial : {whole, slice(whole, {rounds.first + 1, rounds.end})})
      EXPECT_EQ(decode_one(decoder, encode_one(encoder, partial)).band_counts, partial.band_counts);
  }
}

TEST_F(PartialCodec, BandsWithMoreReadingsThanTheirRecordAreRefused) {
  Partial partial = partial_with_bands({0, 1}, 5, [](SensorId, Round) { return 7; });
  partial.band_counts[0] = 6;
  EXPECT_THROW(decode_one(decoder, encode_one(encoder, partial)), MalformedInput);
}

TEST(RunningRecord, AReadingLeavesAsItCame) {
  const std::vector<std::uint64_t> edges{10, 20};
  RunningRecord running;
  for (const SensorId sensor : {9, 10, 19, 20}) running.add(sensor, sensor, edges);
  EXPECT_EQ(running.band_counts, (std::vector<std::uint32_t>{1, 2, 1}));
  EXPECT_TRUE(running.remove(10, 10, edges));
  EXPECT_TRUE(running.extremes == (Extremes{9, 20, 9, 20}));
  EXPECT_FALSE(running.remove(20, 20, edges));
  EXPECT_TRUE(running.record == (Record{2, 28, 442}));
  EXPECT_EQ(running.band_counts, (std::vector<std::uint32_t>{1, 1, 0}));
}

TEST_F(PartialCodec, HoldsTheLargestSumsOfAMillionSensors) {
  for (const std::uint64_t value : {max_steps, std::uint64_t{0}, max_steps - 1})
    send(uniform_partial(sensor_range(0, 1'000'000), {5, 80}, 1, value, max_steps));
}

TEST_F(PartialCodec, RecordsThatNoReadingsHaveComeBackAndSpoilNoOthers) {
  for (int left = 2000; left > 0 && !HasFailure(); --left) {
    Partial partial = any_partial(std::uint64_t{1} << random() % 2 * 50);
    if (random() % 2 == 0) {
      pack_records(partial, [&](std::size_t, std::uint32_t) {
        return Record{static_cast<std::uint32_t>(random() % 2), random() >> random() % 64,
                      random() >> random() % 64};
      });
    }
    send(partial);
  }
}

TEST_F(PartialCodec, NothingTakesMoreThanThePlainForm) {
  for (Round round = 0; round < 3000; round += 3) {
    Partial partial = partial_of({0, 40}, {round, round + 3}, 1 << 20, any_values(1 << 20), 20);
    partial.drop_skips();
    const std::size_t bytes = send(partial);
    EXPECT_TRUE(round == 0 || bytes <= whole_bytes(3 * partial.cover->bits_per_round) + max_header_bytes);
  }
}

TEST_F(PartialCodec, SizesFollowTheDataFromCalmToNoiseAndBack) {
  EXPECT_LT(bits_per_record([&](SensorId id, Round) { return room(id); }), 22);
  EXPECT_GT(encoder.record_bytes_for(1000), 2500);
  EXPECT_LT(bits_per_record([&](SensorId, Round) { return random() % 16'501; }), 46);
  EXPECT_LT(bits_per_record([&](SensorId id, Round) { return room(id); }), 22);
  EXPECT_LT(bits_per_record([&](SensorId id, Round) { return random() % 2 == 0 ? no_reading : room(id); }),
            35);
  EXPECT_LT(bits_per_record([&](SensorId id, Round) { return id % 5 == 0 ? no_reading : id; }), 2.5);
  EXPECT_LT(bits_per_record([&](SensorId, Round) { return no_reading; }), 0.1);
}

TEST_F(PartialCodec, OneRoundAtATimeIsPredictedToo) {
  std::size_t bytes = 0;
  for (Round round = 0; round < 100; ++round)
    bytes = send(partial_of(
        {0, 2400}, {round, round + 1}, 16'500, [&](SensorId id, Round) { return room(id / 100); }, 100));
  EXPECT_LT(bytes, 100 * 22 / 8 + max_header_bytes);
}

TEST_F(PartialCodec, ANewCoverKeepsWhatWasLearntOfItsUnchangedSeries) {
  const ValueOf value_of = [&](SensorId id, Round) { return room(id / 100); };
  for (Round round = 0; round < 200; round += 2)
    send(partial_of({0, 2400}, {round, round + 1}, 16'500, value_of, 100));
  EXPECT_LT(send(partial_of({1, 2400}, {200, 201}, 16'500, value_of, 100)),
            100 * 24 / 8 + 3 * max_header_bytes);
}

TEST_F(PartialCodec, NamesTheRightCoverWhenThereAreMoreCoversThanSlots) {
  for (int left = 2000; left > 0; --left) {
    const auto sensor = static_cast<SensorId>(random() % (2 * CoverSlots::max_slots));
    send(uniform_partial(sensor_range(sensor / 2, sensor / 2 + 1), {0, 1}, sensor % 2 + 1));
  }
}

TEST_F(PartialCodec, ALinkRemembersOnlyAFewOfItsLargeCovers) {
  constexpr SensorId series = 5000;
  encoder = PartialEncoder(CoverMemory::of_link);
  decoder = PartialDecoder(CoverMemory::of_link);
  CoverSlots slots(CoverMemory::of_link);
  for (Round round = 0; round < 40; ++round) {
    const auto first = static_cast<SensorId>(random() % 10);
    const Partial partial = partial_of({first, series}, {round, round + 1}, 100, any_values(100), series);
    ASSERT_GT(partial.cover->series.size(), series - 10);
    send(partial);
    slots.add(partial.cover);
  }
  EXPECT_LE(slots.series_count(), 4 * series);
}

TEST_F(PartialCodec, SilentSensorsCostNothingOnceNamed) {
  Partial partial = uniform_partial(sensor_range(0, 1000), {0, 1});
  for (SensorId sensor = 0; sensor < 1000; sensor += 10) partial.silent.append(sensor);
  EXPECT_GT(send(partial), 60);
  EXPECT_LT(send(partial), 16);
}

TEST_F(PartialCodec, SkipsThatDoNotFitAreDroppedAndSilenceIsNot) {
  Partial partial = partial_of({0, 1000}, {0, 4}, 100, [&](SensorId id, Round) {
    return id == 0 || random() % 2 == 0 ? no_reading : 7;
  });
  partial.skips.erase(partial.skips.begin());
  partial.silent.append(0);
  const Partial got = decode_one(decoder, encode_one(encoder, partial, 400));
  EXPECT_TRUE(got.skips.empty() && !got.names_all && got.silent == partial.silent);
  EXPECT_TRUE(records_of(got) == records_of(partial));
  EXPECT_LT(send(partial), 4000 / 8 * 5 / 4);
}

TEST_F(PartialCodec, ASavedDecoderCarriesOn) {
  for (int left = 300; left > 0 && !HasFailure(); --left) {
    send(any_partial(16'500));
    Bytes saved;
    ByteWriter out(saved);
    std::exchange(decoder, {}).save(out);
    ByteReader in(saved);
    decoder.load(in);
  }
}

TEST_F(PartialCodec, RefusesACoverThatWasNeverNamedAndNamesOutsideTheCover) {
  const auto is_refused = [&](const Partial& partial) {
    decoder = {};
    EXPECT_THROW(decode_one(decoder, encode_one(encoder, partial)), MalformedInput);
    encoder = {};
  };
  Partial partial = uniform_partial(sensor_range(5, 9), {0, 2});
  encode_one(encoder, partial);
  is_refused(partial);
  partial.skips = {{4, 0, 1}};
  is_refused(partial);
  partial.skips = {{5, 0, 1}};
  partial.silent = sensor_range(5, 6);
  is_refused(partial);
  partial.skips.clear();
  partial.silent = sensor_range(4, 6);
  is_refused(partial);
}

// What a damaged stream gives must be fit to send on, since a relay does.
TEST_F(PartialCodec, DamagedBytesAreRefusedOrGiveAWellFormedPartial) {
  unsigned refused = 0;
  unsigned taken = 0;
  for (int stream = 0; stream < 3000 && !HasFailure(); ++stream) {
    PartialEncoder faulty;
    PartialDecoder reader;
    const std::uint64_t steps = std::uint64_t{1} << random() % 54;
    try {
      for (int left = 20; left > 0; --left) {
        Bytes bytes = encode_one(faulty, any_partial(steps));
        if (random() % 3 == 0) bytes[random() % bytes.size()] ^= 1 << random() % 8;
        if (random() % 30 == 0) bytes.resize(random() % bytes.size());
        if (random() % 10 == 0) std::generate(bytes.begin() + std::ssize(bytes) / 2, bytes.end(), random);
        ByteReader in(bytes);
        Partial partial;
        reader.decode(in, partial);
        send(partial);
        ++taken;
      }
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
  EXPECT_GT(taken, 5000);
}

}  // namespace
}  // namespace grove
