#include <thread>

#include "results/two_floors.h"

namespace grove {
namespace {

constexpr Round late_spread = 4000;

// Floor 1 reports in time. Floor 2's readings come as supplements, up to `late_spread` rounds late and in no
// order, so that each round's lie in chapters far apart. The parameter is whether the metric has extremes.
struct ScatteredRounds : testing::TestWithParam<bool> {
  explicit ScatteredRounds(Micros upkeep_period = LoggedCampus::no_upkeep)
      : logged(two_floors(GetParam() ? metric_with_extremes : plain_metric), scratch_folder(),
               upkeep_period) {
    logged.attach(0);
    logged.attach(1, 0, /*binding=*/true);
    supplement_until(0, 0);
  }

  void report_until(Round end) {
    constexpr Round stride = 50;
    for (; sent_below < end; sent_below += stride) {
      const RoundRange rounds{sent_below, sent_below + stride};
      logged.start_chapter();
      logged.report(0, rounds, mixed_value);
      logged.report(1, rounds, nothing);
      for (Round round = rounds.first; round < rounds.end; ++round) {
        for (const SensorId sensor : {3, 4}) {
          if (const auto value = mixed_value(sensor, round))
            due.insert({round + random() % late_spread, {sensor, round, *value}});
        }
      }
      supplement_until(rounds.end, 0);
    }
  }
  void supplement_until(Round now, Round sealed_below) {
    std::vector<LoggedCampus::LateReading> readings;
    for (; !due.empty() && due.begin()->first < now; due.erase(due.begin()))
      readings.push_back(due.begin()->second);
    logged.commit({logged.supplement(1, sealed_below, readings)});
  }
  void finish() {
    supplement_until(no_round, sent_below);
    logged.store().keep_up();
  }

  // In short reads, as pages and followers make them. Returns how many entries that took from the log.
  std::size_t read_exactly(RoundRange rounds) {
    const std::size_t before = logged.entries_read;
    for (Round first = rounds.first; first < rounds.end; first += 20) {
      const std::vector<Listed> listed = list(logged, {first, first + 20});
      EXPECT_EQ(listed.size(), 20);
      for (const Listed& item : listed)
        EXPECT_TRUE(item.totals == true_totals(item.rounds, GetParam())) << first;
    }
    return logged.entries_read - before;
  }
  RoundTable table_of(const View& view, Round round) {
    RoundTable table;
    logged.store().reader().read_some(view, {round, round + 10}, table);
    return table;
  }

  LoggedCampus logged;
  std::mt19937 random{1};
  std::multimap<Round, LoggedCampus::LateReading> due;
  Round sent_below = 0;
};

INSTANTIATE_TEST_SUITE_P(, ScatteredRounds, testing::Bool());

TEST_P(ScatteredRounds, AreReadWithEachEntryDecodedAFewTimesAtMost) {
  constexpr Round end = 40'000;
  report_until(end);
  finish();
  const std::size_t entry_count = logged.view().applied / 2;
  EXPECT_LT(read_exactly({0, end}), 2 * entry_count);

  const std::size_t before = logged.entries_read;
  for (const Listed& window : list(logged, {0, end}, second))
    ASSERT_TRUE(window.totals == true_totals(window.rounds, GetParam()));
  EXPECT_LT(logged.entries_read - before, 2 * entry_count);

  Listing listing(logged.store().reader(), logged.store().history(), 0);
  listing.narrow_to(Selection(logged.view().timeline, {.tags = {{"floor", {"2"}}}}));
  listing.list_final(logged.view(), {5000, 6000}, [&](const Item& item) {
    EXPECT_TRUE(item.totals[1] == true_totals(item.rounds)[1]);
    return true;
  });
}

TEST_P(ScatteredRounds, AnOldViewHasNothingOfWhatOtherReadersAddedSince) {
  report_until(3000);
  const View old = logged.view();
  const RoundTable before = table_of(old, 1500);
  report_until(6000);
  const std::size_t read_before = logged.entries_read;
  EXPECT_FALSE(table_of(logged.view(), 1500).cells == before.cells);
  EXPECT_LE(logged.entries_read - read_before, (logged.view().applied - old.applied) / 2 + 3)
      << "only the new";

  const RoundTable again = table_of(old, 1500);
  EXPECT_TRUE(again.cells == before.cells && again.extremes == before.extremes);
}

TEST_P(ScatteredRounds, AreExactForReadersThatFillTheSameSheets) {
  report_until(8000);
  finish();
  const View view = logged.view();
  std::vector<std::jthread> readers(8);
  for (Round first = 0; first < readers.size(); ++first) {
    readers[first] = std::jthread([&, first] {
      Pace pace(logged.store().turns(), {});
      View own = view;
      own.pace = &pace;
      for (Round round = first; round < 7990; round += 97)
        EXPECT_TRUE(table_of(own, round).row(round)[1] == true_totals({round, round + 1})[1]) << round;
    });
  }
}

struct ScatteredRoundsUnderUpkeep : ScatteredRounds {
  ScatteredRoundsUnderUpkeep() : ScatteredRounds(2 * millisecond) {}
};

INSTANTIATE_TEST_SUITE_P(, ScatteredRoundsUnderUpkeep, testing::Bool());

TEST_P(ScatteredRoundsUnderUpkeep, StayExactInOldViewsAndNew) {
  report_until(3000);
  const View old = logged.view();
  const RoundTable before = table_of(old, 1500);
  for (Round end = 3500; end <= 6000; end += 500) {
    report_until(end);
    EXPECT_FALSE(table_of(logged.view(), 1500).cells == before.cells) << end;
    const RoundTable again = table_of(old, 1500);
    EXPECT_TRUE(again.cells == before.cells && again.extremes == before.extremes) << end;
  }
  supplement_until(no_round, sent_below);
  read_exactly({0, sent_below});
}

TEST_P(ScatteredRounds, AReaderIsHeardFromBetweenAnyTwoChapters) {
  report_until(8000);
  finish();
  std::size_t read_before = logged.entries_read;
  std::size_t longest_silence = 0;
  Turns one_turn([] { return 1; });
  Pace pace(one_turn, {}, [&] {
    const std::size_t read = logged.entries_read;
    longest_silence = std::max(longest_silence, read - std::exchange(read_before, read));
  });
  View view = logged.view();
  view.pace = &pace;
  const std::size_t start = read_before;
  table_of(view, 100);
  EXPECT_GT(read_before - start, 200);
  EXPECT_LE(longest_silence, 3 * ChapterCache::max_chapters) << "those that were decoded ahead";
}

TEST(Sheet, TakesEachEntryOnceAndIsExactPast64Bits) {
  constexpr std::uint64_t top = std::uint64_t{1} << 53;
  LoggedCampus logged(two_floors(fmt::format(R"("min": 0, "max": {}, "resolution": 1)", top)),
                      scratch_folder());
  logged.attach_all();
  const SegmentId segment = 0;
  const Partial partial =
      logged.partial({&segment, 1}, {0, 2}, [&](SensorId, Round round) { return round * top + 1 - round; });
  Sheet sheet({0, 4}, {.series_count = 2});
  for (const LogIndex index : {1, 1, 2}) sheet.add({index, partial.rounds, {partial}});
  Partial withdrawn = partial;
  withdrawn.is_withdrawn = true;
  sheet.add({3, partial.rounds, {withdrawn, partial}});
  RoundTable table;
  table.reset({0, 2}, 2);
  EXPECT_EQ(sheet.copy_to(table), 4);
  EXPECT_TRUE((table.row(0)[0] == Sums{.sum = 6, .sum_squares = 6, .count = 6}));
  EXPECT_TRUE(
      (table.row(1)[0] == Sums{.sum = Uint128{6} * top, .sum_squares = Uint128{6} * top * top, .count = 6}));
}

TEST(SheetCache, StaysWithinItsBytesAndTakesNoSheetFromAReader) {
  SheetCache cache;
  const Sheet::Shape shape{.series_count = 840};
  std::vector<Round> served;
  for (Round first = 0; first < 1'000'000; first += 8192) {
    if (cache.find_or_add({first, first + 78}, shape, no_round)) served.push_back(first);
    EXPECT_LE(cache.size_bytes(), SheetCache::max_bytes);
  }
  EXPECT_GE(served.size(), 4);
  for (const Round first : served) EXPECT_TRUE(cache.find({first, no_round}, shape));
  EXPECT_TRUE(cache.find_or_add({2'000'000, 2'000'078}, shape, no_round)) << "those were read to their ends";
  for (int check = 0; check < 30; ++check) cache.drop_idle();
  EXPECT_EQ(cache.size_bytes(), 0);
}

}  // namespace
}  // namespace grove
