#include "protocol/relay/sum_table.h"

#include <gtest/gtest.h>

#include <random>

#include "support/partials.h"

namespace grove {
namespace {

// Each piece's sums fit 64 bits, but their totals pass that in some rounds of some series, and not in others.
TEST(SumTable, SumsThatOutgrowAWordStayExactAndLeaveNothingBehind) {
  constexpr std::uint64_t steps = 0xffffffff;
  constexpr SeriesId series_count = 3;
  constexpr std::uint32_t pieces = 4;
  constexpr RoundRange rounds{10, 16};
  const auto cover_of = [](std::uint32_t sensors_each) {
    return make_cover(testing::sensor_range(0, series_count * sensors_each), 0,
                      {{0, sensors_each, steps}, {1, sensors_each, 100}, {2, sensors_each, steps}});
  };
  const std::vector<std::uint32_t> first_cells{16, 0, 8};
  std::mt19937_64 random(1);
  SumTable table;
  table.ensure_cells(24);
  for (int turn = 0; turn < 100; ++turn) {
    std::vector<Record> expected(series_count * rounds.size());
    for (std::uint32_t left = pieces; left > 0; --left) {
      // It begins before the rounds that are wanted of it.
      Partial piece{{rounds.first - 1, rounds.end}, cover_of(1)};
      pack_records(piece, [&](std::size_t series, std::uint32_t offset) {
        const std::uint64_t most = turn % 3 == 0 ? 100 : piece.cover->series[series].steps;
        const Uint128 value = random() % (most + 1);
        if (offset > 0) {
          Record& total = expected[series * rounds.size() + offset - 1];
          total = {total.count + 1, total.sum + value, total.sum_squares + value * value};
        }
        return Record{1, value, value * value};
      });
      table.add(piece, rounds, {first_cells, 2});
    }
    Partial totals{rounds, cover_of(pieces)};
    table.take(totals, {first_cells, 2});
    for_each_record(totals, [&](std::size_t series, std::uint32_t offset, const Record& record) {
      EXPECT_TRUE(record == expected[series * rounds.size() + offset]) << turn;
    });
    EXPECT_FALSE(table.has_reading(0, table.cell_count()));
  }
}

}  // namespace
}  // namespace grove
