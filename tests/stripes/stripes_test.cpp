#include "model/moments/stripes.h"

#include <gtest/gtest.h>

#include <random>

#include "base/crew.h"
#include "model/moments/partial_codec.h"
#include "model/moments/record_lanes.h"
#include "support/made_up_partials.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::MadeUpSensors;
using testing::same_sums;
using testing::sensor_range;

// They are long enough for helpers, but for the last. The second has a wave.
std::vector<Partial> stream_of(SeriesId series) {
  std::vector<Partial> partials;
  for (const RoundRange rounds : {RoundRange{10, 18}, RoundRange{18, 26}, RoundRange{30, 31}}) {
    const MadeUpSensors sensors{series, 2, partials.size() * 3};
    const SensorSet all = sensor_range(0, sensors.end());
    Partial& partial = partials.emplace_back(sensors.partial(all, rounds));
    if (partials.size() == 2)
      partial.waves.emplace_back(sensors.partial(all, wave_rounds(rounds, 3))).shift = 3;
  }
  return partials;
}

Bytes encode_stream(const std::vector<Partial>& partials, RecordOrder order = RecordOrder::lanes) {
  Bytes bytes;
  ByteWriter out(bytes);
  PartialEncoder encoder(order);
  for (const Partial& partial : partials) encoder.encode(out, partial);
  return bytes;
}

// Up to the first that is refused.
std::vector<Partial> decode_stream(const Bytes& bytes) {
  std::vector<Partial> partials;
  PartialDecoder decoder;
  Partial reused;
  try {
    for (ByteReader in(bytes); !in.done(); partials.push_back(reused)) decoder.decode(in, reused);
  } catch (const MalformedInput&) {
    return partials;
  }
  return partials;
}

bool same_with_waves(const Partial& one, const Partial& other) {
  return same_sums(one, other) && std::ranges::equal(one.waves, other.waves, same_sums);
}

TEST(Stripes, TheBytesDependOnNeitherThreadsNorInstructionSetsAndComeBack) {
  for (const SeriesId series : {4095, 4096, 4097, 5119}) {
    const std::vector<Partial> partials = stream_of(series);
    const Bytes bytes = encode_stream(partials);
    for (std::size_t helpers = 0; const LaneCoder& coder : supported_lane_coders()) {
      const Crew crew(helpers++);
      lane_coder() = coder;
      EXPECT_EQ(encode_stream(partials), bytes) << series;
      EXPECT_TRUE(std::ranges::equal(decode_stream(bytes), partials, same_with_waves)) << series;
    }
    lane_coder() = supported_lane_coders().front();
  }
}

TEST(Stripes, TheyCostLessThanAThousandthOfTheBytes) {
  const std::vector<Partial> partials = stream_of(5000);
  const std::size_t without = encode_stream(partials, RecordOrder::by_series).size();
  EXPECT_LT(encode_stream(partials).size(), without + without / 1000);
}

// Replicas with different numbers of processors must agree even on a damaged entry.
TEST(Stripes, ACrewMakesTheSameOfDamagedBytesAsOneThread) {
  const Bytes sound = encode_stream(stream_of(4100));
  std::mt19937_64 random(1);
  std::size_t refused = 0;
  for (int left = 40; left > 0; --left) {
    Bytes bytes = sound;
    bytes[random() % bytes.size()] ^= 1 << random() % 8;
    if (random() % 4 == 0) bytes.resize(random() % bytes.size());
    const std::vector<Partial> alone = decode_stream(bytes);
    const Crew crew(3);
    ASSERT_TRUE(std::ranges::equal(decode_stream(bytes), alone, same_with_waves));
    refused += alone.size() < 3 ? 1 : 0;
  }
  EXPECT_GT(refused, 10);
}

TEST(Stripes, OneThatIsLongerOrShorterThanItsCodesIsRefused) {
  const Partial partial = stream_of(4096).back();
  Bytes bytes;
  encode_each_stripe(partial, [](Stripe) { return as_bytes("ab"); }, bytes);
  for (const std::size_t read : {1, 2, 3}) {
    ByteReader in(bytes);
    const auto decode = [&] {
      decode_each_stripe(in, partial,
                         [&](Stripe stripe, ByteView) { return stripe.first == 2048 ? read : 2; });
    };
    if (read == 2) {
      EXPECT_NO_THROW(decode());
    } else {
      EXPECT_THROW(decode(), MalformedInput);
    }
  }
}

}  // namespace
}  // namespace grove
