#include <gtest/gtest.h>

#include <thread>

#include "base/crew.h"
#include "store/packed_run.h"
#include "store/tail.h"
#include "store/tail_memory.h"
#include "support/made_up_partials.h"
#include "support/partials.h"

namespace grove::store {
namespace {

using testing::MadeUpSensors;
using testing::sensor_range;

constexpr SeriesId series_count = 4200;
constexpr Round end_round = 100;

// They cross the ends of minutes, overlap, have gaps, and come out of order.
std::vector<Partial> partials_of(SeriesId first_series, SeriesId end_series) {
  std::vector<Partial> partials;
  for (const RoundRange rounds : {RoundRange{20, 50}, {50, 63}, {63, end_round}, {0, 20}, {10, 18}}) {
    const MadeUpSensors sensors{series_count, 1, partials.size() % 3 * 7};
    partials.push_back(sensors.partial(sensor_range(first_series, end_series), rounds));
  }
  return partials;
}

struct Filled {
  Filled() { tail.set_clock({.period = second}); }
  void add(const Partial& partial) {
    tail.add(partial, std::span(counts).subspan(partial.rounds.first, partial.round_count()));
  }

  Tail tail{std::make_shared<PiecePool>(0)};
  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(end_round);
};

Cells total_by_subtotals(const Tail& tail, SeriesId series) {
  Cells total;
  total.resize(1);
  tail.for_each_run(series, {0, end_round}, [&](const PackedRun& run, RoundRange rounds) {
    run.add_to(total, rounds, 0, 0);
    return true;
  });
  return total;
}

bool are_same(const Cells& one, const Cells& other) {
  return one.sums == other.sums && one.extremes == other.extremes && one.bands == other.bands;
}

bool have_same_cells(const Tail& one, const Tail& other) {
  for (SeriesId series = 0; series < series_count; ++series) {
    store::Run of_one;
    store::Run of_other;
    one.read(series, of_one);
    other.read(series, of_other);
    if (of_one.slots != of_other.slots || !are_same(of_one.cells, of_other.cells) ||
        !are_same(total_by_subtotals(one, series), total_by_subtotals(other, series)))
      return false;
  }
  return one.cell_count() == other.cell_count() && one.rounds() == other.rounds() &&
         one.series_end() == other.series_end() &&
         one.most_cells_of_a_series() == other.most_cells_of_a_series();
}

TEST(TailStripes, AnyCrewLeavesTheCellsOfSmallPartialsAndOneSize) {
  Filled of_small;
  for (SeriesId first = 0; first < series_count; first += 700) {
    for (const Partial& partial : partials_of(first, first + 700)) of_small.add(partial);
  }
  const std::vector<Partial> partials = partials_of(0, series_count);
  std::optional<std::size_t> bytes;
  for (const std::size_t helpers : {0, 1, 3}) {
    const Crew crew(helpers);
    Filled filled;
    for (const Partial& partial : partials) filled.add(partial);
    EXPECT_TRUE(have_same_cells(filled.tail, of_small.tail)) << helpers;
    EXPECT_EQ(filled.counts, of_small.counts);
    if (!bytes) bytes = filled.tail.bytes();
    EXPECT_EQ(filled.tail.bytes(), bytes);
  }
  EXPECT_LT(bytes.value_or(0), of_small.tail.bytes() * 108 / 100);
}

TEST(TailStripes, ACopyShowsWhatThereWasWhileACrewAppends) {
  const std::vector<Partial> partials = partials_of(0, series_count);
  Filled expected;
  expected.add(partials.front());
  const Crew crew(3);
  Filled growing;
  growing.add(partials.front());
  const Tail copy = growing.tail;
  std::jthread reader([&] { EXPECT_TRUE(have_same_cells(copy, expected.tail)); });
  for (const Partial& partial : std::span(partials).subspan(1)) growing.add(partial);
  reader.join();
  EXPECT_TRUE(have_same_cells(copy, expected.tail));
}

}  // namespace
}  // namespace grove::store
