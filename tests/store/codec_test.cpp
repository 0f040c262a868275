#include <gtest/gtest.h>

#include <numeric>

#include "fuzz/mutation.h"
#include "store/chunk_codec.h"
#include "store/column_decoder.h"
#include "store/column_encoder.h"

namespace grove::store {
namespace {

// Noise, a walk, a slope or a constant, of any width, with or without outliers.
std::vector<std::uint64_t> random_column(std::size_t size, sim::Random& random) {
  const auto any_width = [&] { return random.bits() >> random.below(64); };
  const std::uint64_t noise = random.pick<std::uint64_t>({1, 3, any_width() | 1});
  const std::uint64_t slope = random.pick<std::uint64_t>({0, 0, any_width(), -any_width()});
  const bool walks = random.one_in(3);
  const std::uint64_t outlier_gap = random.pick({3, 50, 1 << 30});
  std::uint64_t level = random.pick<std::uint64_t>({0, any_width(), ~std::uint64_t{0}});
  std::vector<std::uint64_t> values(size);
  for (std::uint64_t& value : values) {
    value = random.one_in(outlier_gap) ? any_width() : level + random.below(noise);
    level = (walks ? value : level) + slope;
  }
  return values;
}

// No readings could give most of these cells.
store::Run random_run(std::size_t size, sim::Random& random) {
  std::vector<std::vector<std::uint64_t>> columns(12);
  for (auto& column : columns)
    column = random.one_in(3) ? std::vector<std::uint64_t>(size) : random_column(size, random);
  const std::size_t band_count = random.below(3);
  const std::uint64_t extremes_gap = random.pick({1, 2, 1 << 30});
  const std::uint64_t longest_gap = random.pick<std::uint64_t>({1, 1, 5, std::uint64_t{1} << 50});
  store::Run run;
  for (Slot slot = random.below(1000); run.size() < size; slot += 1 + random.below(longest_gap)) {
    const auto at = [&, i = run.size()](std::size_t column) { return columns[column][i]; };
    const Sums sums{Uint128{at(0)} << 64 | at(1), Uint128{at(2)} << 64 | at(3), at(4), at(5)};
    const Extremes extremes{at(6), at(7), static_cast<SensorId>(at(8)), static_cast<SensorId>(at(9))};
    const std::array bands{at(10), at(11)};
    run.add(slot,
            {sums, random.one_in(extremes_gap) ? extremes : Extremes{}, std::span(bands).first(band_count)});
  }
  return run;
}

SlotRange span_of(const store::Run& run) { return {run.slots.front(), run.slots.back() + 1}; }

TEST(ColumnCodec, GivesBackAnyPartOfAnyNumbersWithEveryInstructionSet) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(5000); ++seed) {
    sim::Random random(seed);
    const auto values = random_column(random.pick<std::size_t>({1, 2, 3, 57, 300, max_column_size}), random);
    Bytes bytes;
    encode_column(values, bytes);
    bytes.shrink_to_fit();
    const ColumnPart part{values.size(), random.pick<std::size_t>({0, random.below(values.size())}),
                          random.one_in(2)};
    const std::size_t left = values.size() - part.skipped;
    std::vector<std::uint64_t> wanted(values.begin() + part.skipped, values.end());
    wanted.resize(random.pick<std::size_t>({left, 1 + random.below(left)}));
    if (part.is_reversed) std::ranges::reverse(wanted);
    for (const ColumnDecoder& decoder : supported_column_decoders()) {
      std::vector<std::uint64_t> back(wanted.size());
      ByteReader in(bytes);
      const bool are_equal = decoder.decode(in, part, back);
      ASSERT_TRUE(in.done() && back == wanted) << decoder.instruction_set << ", seed " << seed;
      ASSERT_TRUE(!are_equal || std::ranges::count(back, back[0]) == std::ssize(back)) << "seed " << seed;
    }
  }
}

TEST(ColumnCodec, WritesTheSameBytesWithEveryInstructionSet) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(5000); ++seed) {
    sim::Random random(seed);
    const auto values = random_column(1 + random.below(max_column_size), random);
    Bytes usual;
    encode_column(values, usual);
    for (const ColumnEncoder& encoder : supported_column_encoders()) {
      Bytes bytes;
      encoder.encode(values, bytes);
      ASSERT_EQ(bytes, usual) << encoder.instruction_set << ", seed " << seed;
    }
  }
}

TEST(ColumnCodec, ChoosesAPredictorThatSuitsNoiseWalksAndLinesOfAnyWidth) {
  for (const unsigned bits : {6, 18, 40}) {
    sim::Random random(bits);
    std::vector<std::uint64_t> noise, walk{0}, line;
    for (std::uint64_t i = 0; i < 512; ++i) {
      noise.push_back(random.below(std::uint64_t{1} << bits));
      walk.push_back(walk.back() + noise.back() - (std::uint64_t{1} << (bits - 1)));
      line.push_back(noise.back() + (i << (bits + 3)));
    }
    for (const auto& [values, spare_bits] : {std::pair(noise, 0.8), {walk, 0.8}, {line, 1.6}}) {
      Bytes bytes;
      encode_column(values, bytes);
      EXPECT_LT(8.0 * bytes.size() / values.size(), bits + spare_bits) << bits;
    }
  }
}

TEST(ColumnCodec, ChargesAnOutlierOnlyForItself) {
  std::vector<std::uint64_t> values(512, 24);
  values[100] = std::uint64_t{1} << 60;
  Bytes bytes;
  encode_column(values, bytes);
  EXPECT_LE(bytes.size(), 16);
}

TEST(ChunkCodec, GivesBackAnyPartOfAnyCells) {
  store::Run back;
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(2000); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const store::Run run = random_run(random.pick<std::size_t>({1, 2, 40, 40, max_column_size}), random);
    Bytes bytes;
    encode_chunk(run, 0, run.size(), bytes);
    const Slot from = random.among(run.slots) + random.below(2);
    const SlotRange wanted =
        random.pick<SlotRange>({{0, no_round}, {from, std::max(from, random.among(run.slots))}});
    decode_chunk(bytes, span_of(run), wanted, back);
    const std::size_t first = run.count_before(wanted.first);
    ASSERT_EQ(back.size(), run.count_before(wanted.end) - first);
    for (std::size_t i = 0; i < back.size(); ++i) {
      ASSERT_EQ(back.slots[i], run.slots[first + i]);
      ASSERT_EQ(back.cells[i].sums, run.cells[first + i].sums);
      ASSERT_EQ(back.cells[i].extremes, run.cells[first + i].extremes);
      ASSERT_TRUE(std::ranges::equal(back.cells[i].bands, run.cells[first + i].bands));
    }
  }
}

// A wrong mean would still come back whole, since the decoder would err alike. But older blocks would not.
TEST(ChunkCodec, StoresNoSpreadForReadingsAsEqualAsTheirSumAllows) {
  sim::Random random(1);
  for (std::uint64_t count = 1; count < 1100; ++count) {
    for (unsigned bits = 1; bits < 64; ++bits) {
      const std::uint64_t sum = ((std::uint64_t{1} << bits) / count + 1) * count - random.pick({0, 1, 1});
      const std::uint64_t low = sum / count;
      const std::uint64_t higher = sum % count;
      store::Run run;
      run.add(0, {{sum, (count - higher) * low * low + higher * (low + 1) * (low + 1), 0, count},
                  {low, low, 0, 0}});
      Bytes bytes;
      encode_chunk(run, 0, 1, bytes);
      // After the number of cells come the bits of the stored columns: the count, the sum and the two
      // sensors.
      ByteReader in(ByteView(bytes).subspan(1));
      ASSERT_EQ(in.number(), 0b1100'0110) << sum << " / " << count;
    }
  }
}

// With one count, the decoder divides by a reciprocal, which is exact only up to some size.
TEST(ChunkCodec, GivesBackEqualCountsAndSumsOfAnyWidths) {
  sim::Random random(1);
  for (unsigned count_bits = 0; count_bits <= 64; ++count_bits) {
    for (unsigned sum_bits = 1; sum_bits <= 64; ++sum_bits) {
      const std::uint64_t count = count_bits == 0 ? 0 : (random.bits() | 1ULL << 63) >> (64 - count_bits);
      store::Run run, back;
      for (Slot slot = 0; slot < 20; ++slot) {
        const std::uint64_t sum = random.bits() >> (64 - sum_bits);
        run.add(slot,
                {{sum - std::min(sum, sum % std::max<std::uint64_t>(count, 1) + slot % 2), slot, 0, count}});
      }
      Bytes bytes;
      encode_chunk(run, 0, run.size(), bytes);
      decode_chunk(bytes, span_of(run), span_of(run), back);
      ASSERT_EQ(back.cells.sums, run.cells.sums) << count_bits << " and " << sum_bits << " bits";
    }
  }
}

// The cells follow each other from this slot on.
store::Run gapless_run(Slot first, std::size_t size, sim::Random& random) {
  store::Run run = random_run(size, random);
  std::iota(run.slots.begin(), run.slots.end(), first);
  return run;
}

TEST(ChunkSplice, WritesTheBytesThatCodingTheCellsAnewWould) {
  ChunkSplice splice;
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(1000); ++seed) {
    sim::Random random(seed);
    std::vector<std::pair<Bytes, SlotRange>> chunks(1 + random.below(4));
    store::Run all, decoded;
    for (Slot next = random.below(1000); auto& [bytes, slots] : chunks) {
      const store::Run run = gapless_run(next, random.pick<std::size_t>({1, 2, 40, 250}), random);
      encode_chunk(run, 0, run.size(), bytes);
      decode_chunk(bytes, slots = span_of(run), {0, no_round}, decoded);
      all.add(decoded);
      next = slots.end;
    }
    splice.begin(span_of(all));
    for (const auto& [bytes, slots] : chunks) {
      ASSERT_TRUE(ChunkSplice::is_gapless(bytes, slots));
      splice.add(bytes, slots);
    }
    for (std::size_t first = 0, end = 0; first < all.size(); first = end) {
      end = first + 1 + random.below(all.size() - first);
      Bytes spliced, anew;
      splice.encode({all.slots[first], all.slots[end - 1] + 1}, spliced);
      encode_chunk(all, first, end, anew);
      ASSERT_EQ(spliced, anew) << "seed " << seed;
    }
  }
}

TEST(ChunkSplice, RefusesTheChangedBytesThatTheDecoderRefusesAndKeepsTheSumsOfOthers) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(20'000); ++seed) {
    sim::Random random(seed);
    store::Run run = gapless_run(7, random.pick({1, 4, 30}), random);
    const SlotRange slots = span_of(run);
    Bytes bytes, spliced;
    encode_chunk(run, 0, run.size(), bytes);
    fuzz::mutate(bytes, random);
    bytes.shrink_to_fit();
    try {
      if (!ChunkSplice::is_gapless(bytes, slots)) continue;
      ChunkSplice splice;
      splice.begin(slots);
      splice.add(bytes, slots);
      splice.encode(slots, spliced);
    } catch (const MalformedInput&) {
      ASSERT_THROW(decode_chunk(bytes, slots, slots, run), MalformedInput) << "seed " << seed;
      continue;
    }
    store::Run back;
    decode_chunk(bytes, slots, slots, run);
    decode_chunk(spliced, slots, slots, back);
    ASSERT_EQ(back.cells.sums, run.cells.sums) << "seed " << seed;
  }
}

TEST(ChunkCodec, RefusesChangedBytesOrGivesAnOrderedRun) {
  std::uint64_t refused = 0;
  const std::uint64_t seeds = fuzz::seed_count(20'000);
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    sim::Random random(seed);
    store::Run run = random_run(random.pick({1, 4, 30}), random);
    const SlotRange slots = span_of(run);
    Bytes bytes;
    encode_chunk(run, 0, run.size(), bytes);
    fuzz::mutate(bytes, random);
    bytes.shrink_to_fit();
    try {
      decode_chunk(bytes, slots, slots, run);
      ASSERT_EQ(span_of(run), slots) << "seed " << seed;
      ASSERT_EQ(std::ranges::adjacent_find(run.slots, std::greater_equal()), run.slots.end())
          << "seed " << seed;
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, seeds / 10);
  EXPECT_LT(refused, seeds - seeds / 10);
}

}  // namespace
}  // namespace grove::store
