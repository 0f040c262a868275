#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>
#include <set>

#include "model/moments/partial_codec.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::sensor_range;
using testing::uniform_partial;

SensorSet set_of(const std::set<std::uint8_t>& ids) {
  SensorSet set;
  for (const SensorId id : ids) set.append(id);
  return set;
}

Partial decode_one(PartialDecoder& decoder, const Bytes& bytes) {
  ByteReader in(bytes);
  Partial partial;
  decoder.decode(in, partial);
  return partial;
}

Bytes encode_one(PartialEncoder& encoder, const Partial& partial) {
  Bytes bytes;
  ByteWriter out(bytes);
  encoder.encode(out, partial);
  return bytes;
}

TEST(Bits, FieldsOfAnyWidthComeBackUnchanged) {
  EXPECT_TRUE(rc::check([](const std::vector<std::tuple<std::uint64_t, std::uint64_t, std::uint8_t>>& draws) {
    std::vector<std::pair<Uint128, unsigned>> fields{{1, 1}};
    std::size_t total_bits = 1;
    for (const auto& [high, low, width] : draws) {
      const unsigned bits = width % 128 + 1;
      fields.emplace_back(~(Uint128{high} << 64 | low) >> (128 - bits), bits);
      total_bits += bits;
    }
    Bytes bytes(whole_bytes(total_bits));
    BitWriter out(bytes.data());
    for (const auto& [value, bits] : fields) out.put_wide(value, bits);
    out.finish();
    BitReader in(bytes);
    for (const auto& [value, bits] : fields) RC_ASSERT_FALSE(static_cast<bool>(in.get_wide(bits) != value));
  }));
}

TEST(Covers, MergeExactlyWhenTheyShareNoSensor) {
  EXPECT_TRUE(rc::check([](std::set<std::uint8_t> left, std::set<std::uint8_t> right) {
    left.insert(254);
    right.insert(255);
    const std::vector covers{uniform_partial(set_of(left), {0, 1}, 3).cover,
                             uniform_partial(set_of(right), {0, 1}, 5).cover};
    std::set<std::uint8_t> both = left;
    both.insert(right.begin(), right.end());

    const CoverRef merged = merge_covers(covers);
    RC_ASSERT((merged != nullptr) == (both.size() == left.size() + right.size()));
    if (merged == nullptr) return;
    RC_ASSERT(merged->sensors == set_of(both));
    RC_ASSERT(merged->incarnation_sum == 3 * left.size() + 5 * right.size());
    RC_ASSERT(merged->series.at(0).count == both.size());
  }));
}

TEST(Covers, OneWhoseSeriesMiscountItsSensorsIsMalformed) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, *make_cover(sensor_range(0, 5), 5, {{0, 4, 100}}));
  ByteReader in(bytes);
  EXPECT_THROW(decode_cover(in), MalformedInput);
}

TEST(Skips, AnyPatternComesBackUnchanged) {
  EXPECT_TRUE(rc::check([](const std::set<std::uint8_t>& cells) {
    const auto round_count = *rc::gen::inRange<std::uint32_t>(1, 9);
    std::vector<Skip> skips;
    skips.reserve(cells.size());
    for (const std::uint32_t cell : cells)
      skips.push_back({cell / round_count, cell % round_count, cell % round_count + 1});
    normalize_skips(skips);
    Bytes bytes;
    ByteWriter out(bytes);
    encode_skips(out, skips, round_count);

    ByteReader in(bytes);
    std::vector<Skip> read;
    decode_skips(in, round_count, 256, read);
    RC_ASSERT(read == skips);
  }));
}

TEST(PartialCodec, HoldsTheLargestSumsOfAMillionSensors) {
  constexpr std::uint32_t count = 1'000'000;
  PartialEncoder encoder;
  PartialDecoder decoder;
  const Partial sent = uniform_partial(sensor_range(0, count), {5, 8}, 1, max_steps, max_steps);
  unsigned records = 0;
  for_each_record(decode_one(decoder, encode_one(encoder, sent)),
                  [&](auto, auto, Uint128 sum, Uint128 squares) {
                    records += sum == Uint128{count} << 53 && squares == Uint128{count} << 106 ? 1 : 0;
                  });
  EXPECT_EQ(records, 3);
}

TEST(PartialCodec, NamesTheRightCoverWhenThereAreMoreCoversThanSlots) {
  EXPECT_TRUE(rc::check([] {
    PartialEncoder encoder;
    PartialDecoder decoder;
    for (std::size_t left = 4 * cover_slots; left > 0; --left) {
      const auto sensor = *rc::gen::resize(100, rc::gen::inRange<SensorId>(0, 2 * cover_slots));
      const Partial sent = uniform_partial(sensor_range(sensor / 2, sensor / 2 + 1), {0, 1}, sensor % 2 + 1);
      RC_ASSERT(*decode_one(decoder, encode_one(encoder, sent)).cover == *sent.cover);
    }
  }));
}

TEST(Absentees, AnySkipsComeBackUnchangedAsSensorsDieAndReturn) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    constexpr SensorId sensor_count = 12;
    std::mt19937_64 random(seed);
    PartialEncoder encoder;
    encoder.use_absentees();
    PartialDecoder decoder;
    std::uint64_t dead = random();
    for (int left = 400; left > 0; --left) {
      const std::uint64_t incarnation = random() % 2 == 0 ? 1 + random() % 2 : 1 + random() % 500;
      Partial sent = uniform_partial(sensor_range(0, sensor_count), {0, 1 + random() % 3}, incarnation);
      dead ^= std::uint64_t{1} << random() % 64;
      for (SensorId sensor = 0; sensor < sensor_count; ++sensor) {
        for (std::uint32_t round = 0; round < sent.round_count(); ++round) {
          if ((dead >> sensor & 1) != 0 || random() % 4 == 0)
            sent.skips.push_back({sensor, round, round + 1});
        }
      }
      normalize_skips(sent.skips);
      RC_ASSERT(decode_one(decoder, encode_one(encoder, sent)).skips == sent.skips);
    }
  }));
}

TEST(Absentees, CostNothingOnceNamedAndOnlyAReaderThatKnowsThemGetsThem) {
  Partial partial = uniform_partial(sensor_range(0, 1000), {0, 2}, 1, 0);
  for (SensorId sensor = 0; sensor < 1000; sensor += 10) partial.skips.push_back({sensor, 0, 2});
  PartialEncoder plain;
  PartialEncoder thrifty;
  thrifty.use_absentees();
  for (int left = 2; left > 0; --left) {
    encode_one(plain, partial);
    encode_one(thrifty, partial);
  }
  EXPECT_LT(encode_one(thrifty, partial).size(), partial.sums.size() + 8);
  EXPECT_GT(encode_one(plain, partial).size(), partial.sums.size() + 200);
}

TEST(Absentees, OneThatAlsoHasASkipIsMalformed) {
  Partial partial = uniform_partial(sensor_range(0, 4), {0, 2});
  Bytes bytes;
  ByteWriter out(bytes);
  encode_skips(out, {{3, 0, 1}}, 1);
  encode_skips(out, {{3, 1, 2}}, 2);
  ByteReader in(bytes);
  EXPECT_THROW(AbsenteeDecoder().decode(in, partial), MalformedInput);
}

TEST(PartialCodec, RefusesACoverThatWasNeverNamedAndASkipOutsideItsCover) {
  PartialEncoder encoder;
  PartialDecoder decoder;
  Partial partial = uniform_partial(sensor_range(5, 9), {0, 2});
  encode_one(encoder, partial);
  EXPECT_THROW(decode_one(decoder, encode_one(encoder, partial)), MalformedInput);

  encoder = {};
  partial.skips = {{4, 0, 1}};
  EXPECT_THROW(decode_one(decoder, encode_one(encoder, partial)), MalformedInput);
}

}  // namespace
}  // namespace grove
