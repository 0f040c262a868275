#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "model/moments/rice.h"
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

TEST(Rice, AnyValueComesBackUnderAnyParameter) {
  EXPECT_TRUE(rc::check([](const std::vector<std::tuple<std::uint64_t, std::uint8_t, std::uint8_t>>& draws) {
    Bytes buffer;
    CodeWriter out(buffer);
    for (const auto& [bits, shift, parameter] : draws)
      out.put_rice(~bits >> shift % 64, parameter % (max_rice_parameter + 1));
    CodeReader in(out.bytes());
    for (const auto& [bits, shift, parameter] : draws)
      RC_ASSERT(in.get_rice(parameter % (max_rice_parameter + 1)) == ~bits >> shift % 64);
    RC_ASSERT(in.bytes_read() == out.bytes().size());
  }));
}

}  // namespace
}  // namespace grove
