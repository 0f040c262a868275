#include "protocol/rows/row_coder.h"

#include <gmock/gmock.h>

#include <functional>
#include <future>
#include <random>

#include "model/moments/source_sensor.h"
#include "rows/plain_coder.h"

namespace grove {
namespace {

using Random = std::mt19937_64;
using Signal = std::function<std::uint64_t(std::size_t round, std::size_t sensor, std::uint64_t steps)>;

constexpr std::size_t no_limit = 1 << 30;

RowLayout layout_of(std::size_t sensors, std::uint64_t steps) {
  RowLayout layout;
  layout.add_sensors(sensors, steps);
  return layout;
}

class RowCoderTest : public ::testing::TestWithParam<const RowKernels*> {
 protected:
  std::vector<Cell> rows_of(const RowLayout& layout, std::size_t rounds, const Signal& signal,
                            double skipped = 0) {
    std::vector<Cell> cells(rounds * layout.columns());
    std::vector<std::uint64_t> values(layout.sensor_steps().size());
    for (std::size_t round = 0; round < rounds; ++round) {
      for (std::size_t sensor = 0; sensor < values.size(); ++sensor) {
        const std::uint64_t steps = layout.sensor_steps()[sensor];
        values[sensor] = std::bernoulli_distribution(skipped)(random)
                             ? no_reading
                             : signal(round, sensor, steps) % (steps + 1);
      }
      EXPECT_TRUE(layout.to_cells(values, &cells[round * layout.columns()]));
    }
    return cells;
  }

  // Checks the way there and back, and returns the frames.
  static std::vector<Bytes> frames_of(const RowLayout& layout, std::span<const Cell> cells,
                                      std::size_t max_bytes) {
    RowCoder encoder(layout, *GetParam());
    RowCoder decoder(layout, *GetParam());
    std::vector<Bytes> frames;
    Padded<Cell> decoded;
    while (!cells.empty()) {
      ByteWriter out(frames.emplace_back());
      const std::size_t rows = encoder.encode(out, cells, max_bytes);
      EXPECT_EQ(decoder.decode(frames.back(), decoded), rows);
      const std::size_t count = rows * layout.columns();
      EXPECT_TRUE(std::ranges::equal(std::span(decoded.data(), count), cells.first(count)));
      cells = cells.subspan(count);
    }
    return frames;
  }

  double bits_per_cell(const Signal& signal, double skipped = 0, std::size_t max_bytes = no_limit) {
    const RowLayout layout = layout_of(120, 16'500);
    const std::vector<Cell> cells = rows_of(layout, 4000, signal, skipped);
    double bits = 0;
    for (const Bytes& frame : frames_of(layout, cells, max_bytes))
      bits += 8.0 * static_cast<double>(frame.size());
    return bits / static_cast<double>(cells.size());
  }

  RowLayout random_layout() {
    RowLayout layout;
    for (std::size_t runs = 1 + random() % 3; runs > 0; --runs) {
      const unsigned bits = random() % 4 == 0 ? random() % 54 : random() % 15;
      layout.add_sensors(
          1 + random() % (random() % 2 == 0 ? 4 : 40),
          (std::uint64_t{1} << bits) + random() % 2 * (bits < 53 ? (std::uint64_t{1} << bits) - 1 : 0));
    }
    return layout;
  }
  std::vector<Cell> random_rows(const RowLayout& layout, std::size_t rounds) {
    const std::array signals{calm, noise, rails, counter, stairs, calm_then_noise};
    const std::size_t first = random() % signals.size();
    const std::size_t kinds = 1 + random() % 2;
    const auto mixed = [&](std::size_t round, std::size_t sensor, std::uint64_t steps) {
      return signals[(first + sensor % kinds) % signals.size()](round, sensor, steps);
    };
    return rows_of(layout, rounds, mixed, std::array{0.0, 0.0, 0.01, 0.1, 0.5, 0.95, 1.0}[random() % 7]);
  }

  Random random{1};
  const Signal calm = [this](auto, auto sensor, auto steps) { return steps / 3 + sensor + random() % 15; };
  const Signal noise = [this](auto, auto, auto) { return random(); };
  const Signal rails = [this](auto, auto, auto steps) { return random() % 8 == 0 ? 0 : steps; };
  const Signal counter = [](auto round, auto sensor, auto steps) {
    return steps - 100 + round * (sensor % 7);
  };
  const Signal stairs = [](auto round, auto sensor, auto steps) {
    return (round + sensor) / 100 * (steps / 3);
  };
  const Signal calm_then_noise = [this](auto round, auto sensor, auto steps) {
    return (round / 150 % 2 == 0 ? calm : noise)(round, sensor, steps);
  };
};

TEST_P(RowCoderTest, WritesWhatThePlainCoderDoesAndReadsItBack) {
  for (int trial = 0; trial < 200; ++trial) {
    const RowLayout layout = random_layout();
    const std::vector<Cell> all = random_rows(layout, 400);
    testing::PlainCoder plain(layout);
    std::span<const Cell> cells(all);
    for (const Bytes& frame : frames_of(layout, all, random() % 2 == 0 ? no_limit : random() % 2000)) {
      for (ByteReader in(frame); !in.done();) {
        const std::size_t count = (ByteReader(in).raw(1).front() / 8 + 1) * layout.columns();
        const Bytes block = plain.encode_block(cells.first(count));
        ASSERT_TRUE(std::ranges::equal(in.raw(block.size()), block)) << "trial " << trial;
        cells = cells.subspan(count);
      }
    }
  }
}

TEST_P(RowCoderTest, CalmValuesTakeAThirdEvenInFramesOfOneRound) {
  EXPECT_LT(bits_per_cell(calm), 4.9);
  EXPECT_LT(bits_per_cell(calm, 0, 0), 5);
  EXPECT_LT(bits_per_cell(counter), 4.5);
  EXPECT_LT(bits_per_cell(stairs), 1.7);
}

TEST_P(RowCoderTest, NoiseTakesItsPlainSizeAndAbsenceAtMostABit) {
  for (const auto& [skipped, presence_bits] :
       {std::pair{0.0, 0.01}, {0.01, 0.12}, {0.05, 0.42}, {0.5, 1.02}, {0.95, 0.42}})
    EXPECT_LT(bits_per_cell(noise, skipped), 15 * (1 - skipped) + presence_bits + 0.01) << skipped;
}

TEST_P(RowCoderTest, AFrameEndsWithinARowOfItsLimitWhenCalmTurnsToNoise) {
  const RowLayout layout = layout_of(120, 16'500);
  for (const Bytes& frame : frames_of(layout, rows_of(layout, 2000, calm_then_noise), 1400))
    EXPECT_LE(frame.size(), 1400 + layout.plain_bytes() + 1);
}

TEST_P(RowCoderTest, ALoneReadingTakesAByteMoreThanItsBits) {
  const RowLayout layout = layout_of(1, 16'500);
  for (const Bytes& frame : frames_of(layout, rows_of(layout, 400, calm_then_noise), 0))
    EXPECT_LE(frame.size(), 3);
}

TEST_P(RowCoderTest, CarriesRowsThatAreLongerThanAFramesLimitOfCells) {
  const RowLayout layout = layout_of(70'000, 16'500);
  EXPECT_EQ(frames_of(layout, rows_of(layout, 3, calm, 0.01), no_limit).size(), 3);
}

TEST_P(RowCoderTest, RefusesAFewBytesThatClaimManyRows) {
  const Bytes thirty_two_absent_rows{31 * 8 + 4 + 2, 0};
  Padded<Cell> rows;
  EXPECT_EQ(RowCoder(layout_of(2048, 1), *GetParam()).decode(thirty_two_absent_rows, rows), 32);
  EXPECT_THROW(RowCoder(layout_of(2049, 1), *GetParam()).decode(thirty_two_absent_rows, rows),
               MalformedInput);
}

// Whatever a damaged frame decodes to, it is the same on every processor.
TEST_P(RowCoderTest, DamagedFramesAreRefusedOrGiveCells) {
  int refused = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const RowLayout layout = random_layout();
    std::vector<Bytes> frames = frames_of(layout, random_rows(layout, 1 + random() % 60), random() % 1000);
    Bytes& victim = frames[random() % frames.size()];
    for (std::size_t left = 1 + random() % 3; left > 0; --left)
      victim[random() % victim.size()] =
          std::array<std::uint8_t, 3>{0, 0xff, static_cast<std::uint8_t>(random())}[random() % 3];
    if (random() % 4 == 0) victim.resize(random() % (2 * victim.size()), random());

    const auto outcome = [&](const RowKernels& kernels) -> std::vector<Cell> {
      RowCoder decoder(layout, kernels);
      Padded<Cell> rows;
      std::vector<Cell> cells;
      try {
        for (const Bytes& frame : frames) {
          const std::size_t count = decoder.decode(frame, rows) * layout.columns();
          cells.insert(cells.end(), rows.data(), rows.data() + count);
        }
      } catch (const MalformedInput&) {
        return {};
      }
      return cells;
    };
    // A new thread has new arrays of the least size, so that a sanitizer sees any overrun.
    const std::vector<Cell> cells = std::async(std::launch::async, outcome, *GetParam()).get();
    refused += cells.empty() ? 1 : 0;
    ASSERT_TRUE(std::ranges::all_of(cells, [](Cell cell) { return cell >= absent_cell; }));
    ASSERT_EQ(cells, outcome(supported_row_kernels().back())) << "trial " << trial;
  }
  EXPECT_THAT(refused, ::testing::AllOf(::testing::Gt(300), ::testing::Lt(2700)));
}

TEST_P(RowCoderTest, AddsRowsOfEveryWidth) {
  constexpr std::size_t stride = RowKernels::most_to_add + 3;
  Padded<Cell> padded;
  const std::span cells(padded.with_room(2 * stride), 2 * stride);
  std::ranges::fill(cells, 32767);
  for (Cell& cell : cells.last(stride))
    cell = random() % 4 == 0 ? absent_cell : static_cast<Cell>(random() % 32768);
  for (std::size_t width = 1; width <= RowKernels::most_to_add; ++width) {
    std::array<CellSums, 2> rows;
    EXPECT_EQ(GetParam()->add_rows(cells.data(), width, stride, rows), 32767);
    for (std::size_t row = 0; row < rows.size(); ++row) {
      std::array<std::uint64_t, 3> truth{};
      for (const std::int64_t cell : cells.subspan(row * stride, width)) {
        if (cell != absent_cell) truth = {truth[0] + 1, truth[1] + cell, truth[2] + cell * cell};
      }
      EXPECT_THAT(truth, ::testing::ElementsAre(rows[row].count, rows[row].sum, rows[row].sum_squares));
    }
    EXPECT_EQ(GetParam()->add_rows(&cells[stride], width, stride, std::span(rows).first(1)),
              std::max<Cell>(0, std::ranges::max(cells.subspan(stride, width))));
  }
}

TEST_P(RowCoderTest, NarrowsValuesAndNoticesEachThatIsOutOfRange) {
  for (std::size_t count = RowKernels::least_to_narrow; count < 30; ++count) {
    const std::vector<std::uint64_t> steps(count, 100);
    for (std::size_t place = 0; place < count; ++place) {
      std::vector<std::uint64_t> values(count, 100);
      std::vector<Cell> expected(count, 100);
      std::vector<Cell> cells(count);
      values[place] = no_reading;
      expected[place] = absent_cell;
      EXPECT_TRUE(GetParam()->narrow(values, steps.data(), cells.data()));
      EXPECT_EQ(cells, expected);
      for (const std::uint64_t wrong :
           std::array<std::uint64_t, 5>{101, 65536, no_reading / 2, no_reading / 2 + 1, no_reading - 1}) {
        values[place] = wrong;
        EXPECT_FALSE(GetParam()->narrow(values, steps.data(), cells.data())) << wrong;
      }
    }
  }
}

std::vector<const RowKernels*> each_instruction_set() {
  std::vector<const RowKernels*> each;
  for (const RowKernels& kernels : supported_row_kernels()) each.push_back(&kernels);
  return each;
}

INSTANTIATE_TEST_SUITE_P(Each, RowCoderTest, ::testing::ValuesIn(each_instruction_set()),
                         [](const auto& each) { return std::string(each.param->instruction_set); });

}  // namespace
}  // namespace grove
