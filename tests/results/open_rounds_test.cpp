#include "base/cancellation.h"
#include "results/two_floors.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

// Floor 2 has a gateway, which rounds wait for.
class OpenRounds : public testing::Test {
 protected:
  explicit OpenRounds(std::string_view metric = plain_metric) : logged(two_floors(metric), scratch_folder()) {
    logged.attach(0);
    logged.attach_gateway(1);
  }

  void report_in_chapters(SegmentId segment, RoundRange rounds, Round chapter_rounds) {
    for (; !rounds.empty(); rounds.first += chapter_rounds) {
      logged.start_chapter();
      logged.report(segment, intersection(rounds, {0, rounds.first + chapter_rounds}), mixed_value);
    }
  }
  std::vector<CellTotals> total(RoundRange rounds) { return total_of(logged.view(), rounds); }

  LoggedCampus logged;
};

// The parameter is whether the metric has extremes.
struct OpenRoundsOfAnyMetric : OpenRounds, testing::WithParamInterface<bool> {
  OpenRoundsOfAnyMetric() : OpenRounds(GetParam() ? metric_with_extremes : plain_metric) {}
};
INSTANTIATE_TEST_SUITE_P(, OpenRoundsOfAnyMetric, testing::Bool());

TEST_F(OpenRounds, OneFloorIsCompleteWhileTheOtherIsAway) {
  const auto one = [](SensorId, Round) { return 4001; };
  logged.report(0, {0, 10}, one);
  const Filter floor_1{.tags = {{"floor", {"1"}}}};
  const Filter floor_2{.tags = {{"floor", {"2"}}}};
  const Micros all = Listing::whole_range;
  EXPECT_THAT(text_of(logged, {9, 10}, Format::csv, floor_1),
              EndsWith(",provisional,t,1,3,3,0.03,0.0003,0.01,0,0,true,degC\n"));
  EXPECT_THAT(text_of(logged, {0, 10}, Format::csv, floor_1, all),
              EndsWith(",30,30,0.30,0.0030,0.01,0,0,0,true,degC\n"));
  EXPECT_THAT(text_of(logged, {0, 10}, Format::csv, floor_2, all),
              EndsWith(",0,20,0.00,0.0000,,,,20,false,degC\n"));
  EXPECT_THAT(text_of(logged, {0, 10}, Format::json, {.group_by = std::vector<std::string>{}}, all),
              EndsWith("\"missing\": 20, \"complete\": false}\n"));
  EXPECT_THAT(text_of(logged, {0, no_round}, Format::csv, floor_1, 60 * second),
              EndsWith(",30,30,0.30,0.0030,0.01,0,0,0,false,degC\n"))
      << "the minute is not over, and its rounds to come are not missing";
}

TEST_F(OpenRounds, ACompleteWindowMissesItsRoundsAfterTheNewestReading) {
  logged.report(0, {0, 2}, [](SensorId, Round) { return 4001; });
  logged.report(0, {2, 10}, nothing);
  EXPECT_THAT(text_of(logged, {0, 10}, Format::json, {.tags = {{"floor", {"1"}}}}, Listing::whole_range),
              EndsWith("\"missing\": 24, \"complete\": true}\n"));
}

TEST_F(OpenRounds, SkipsWithoutNamesAreCountedAndASupplementTakesOneBack) {
  logged.commit({logged.supplement(1, 0, {})});
  logged.report(0, {0, 10}, [](SensorId, Round) { return 1; });
  Partial empty = logged.partial(std::array<SegmentId, 1>{1}, {0, 10}, nothing);
  empty.drop_skips();
  logged.commit({empty, logged.supplement(1, 0, {{4, 3, 7}})});
  EXPECT_THAT(missing_in(logged.view(), 3).unnamed, ElementsAre(0, 1));
  EXPECT_THAT(missing_in(logged.view(), 4).unnamed, ElementsAre(0, 0));
  EXPECT_THAT(missing_in(logged.view(), 4).named, ElementsAre(3, 4)) << "a count of 0 names them all";
}

TEST_F(OpenRounds, AWaveCountsInItsTrueRoundAndOnlyThoseThatItCannotHoldAreNamed) {
  logged.commit({logged.supplement(1, 0, {})});
  logged.report(0, {0, 50}, [](SensorId, Round) { return 1; });
  logged.report(1, {0, 43}, nothing);
  logged.start_chapter();
  const std::array<SegmentId, 1> segments{1};
  Partial carrier = logged.partial(segments, {43, 44}, nothing);
  std::erase_if(carrier.skips, [](const Skip& skip) { return skip.sensor == 4; });
  carrier.names_all = false;
  Partial& wave = carrier.waves.emplace_back(logged.partial(segments, {3, 4}, [](SensorId sensor, Round) {
    return sensor == 4 ? std::optional<std::uint64_t>(7) : std::nullopt;
  }));
  wave.skips.clear();
  wave.shift = 40;
  logged.commit({carrier});
  logged.commit({carrier});
  EXPECT_TRUE(total({3, 4})[1] == totals_of(7, 4, false));
  EXPECT_EQ(total({4, 50})[1].count, 0);
  EXPECT_THAT(missing_in(logged.view(), 3).named, ElementsAre(3));
  EXPECT_THAT(missing_in(logged.view(), 3).unnamed, ElementsAre(0, 0));
}

TEST_F(OpenRounds, ASupplementCountsOnceAndIsNotMissing) {
  logged.commit({logged.supplement(1, 0, {})});
  logged.report(0, {0, 10}, [](SensorId, Round) { return 1; });
  logged.report(1, {0, 10}, nothing);
  const Supplement late = logged.supplement(1, 0, {{4, 3, 7}});
  logged.commit({late, late});
  logged.commit({late});
  EXPECT_TRUE(total({3, 4})[1] == totals_of(7, 4, false));
  EXPECT_THAT(missing_in(logged.view(), 3).named, ElementsAre(3));
  EXPECT_THAT(missing_in(logged.view(), 4).named, ElementsAre(3, 4));
  EXPECT_LT(logged.view().complete_end(1), 4);
  logged.commit({logged.supplement(1, 4, {})});
  EXPECT_GE(logged.view().complete_end(1), 4);
  EXPECT_LT(logged.view().complete_end(1), 5);
}

// Floor 2 trails far behind, and its sensor 4 comes only in supplements, in any order.
TEST_P(OpenRoundsOfAnyMetric, TotalsAreExactThroughBacklogsSupplementsAndRestarts) {
  std::mt19937 random(7);
  std::vector<std::array<CellTotals, 2>> truth(200'000);
  const auto note = [&](SensorId sensor, Round round) {
    const std::optional<std::uint64_t> value = mixed_value(sensor, round);
    if (value) truth[round][sensor / 3] += totals_of(*value, sensor, GetParam());
    return value;
  };
  const auto true_total = [&](RoundRange rounds) {
    std::vector<CellTotals> totals(2);
    for (Round round = rounds.first; round < rounds.end; ++round) {
      for (const SeriesId series : {0, 1}) totals[series] += truth[round][series];
    }
    return totals;
  };
  logged.commit({logged.supplement(1, 0, {})});
  std::array<Round, segment_count> next{};
  std::set<Round> supplemented;
  LoggedCampus::Checkpoint checkpoint = logged.checkpoint();
  for (int turn = 0; turn < 60; ++turn) {
    const View earlier = logged.view();
    const RoundRange asked{random() % (next[0] / 2 + 1), next[0] / 2 + random() % 30'000};
    const std::vector<CellTotals> true_earlier = true_total(asked);
    for (int entry = 0; entry < 8; ++entry) {
      if (random() % 2 == 0) logged.start_chapter();
      ++logged.unix_time;
      const SegmentId segment = random() % 3 == 0 ? 1 : 0;
      const RoundRange rounds{next[segment], next[segment] + 1 + random() % 400};
      logged.report(segment, rounds,
                    [&](SensorId id, Round round) { return id == 4 ? std::nullopt : note(id, round); });
      next[segment] = rounds.end;
      const Round late = random() % (next[1] + 1);
      if (!supplemented.insert(late).second) continue;
      if (const auto value = note(4, late)) logged.commit({logged.supplement(1, 0, {{4, late, *value}})});
    }
    if (turn % 7 == 0) checkpoint = logged.checkpoint();
    if (turn % 7 == 0 || random() % 2 == 0) logged.store().keep_up();
    ASSERT_TRUE(total_of(earlier, asked) == true_earlier) << "an old view, " << turn;
    if (turn % 5 == 4) logged.restart(checkpoint);
    ASSERT_TRUE(total(asked) == true_total(asked)) << turn;
  }
  EXPECT_EQ(logged.view().final_below, 0);
  for (const Listed& window : list(logged, {0, no_round}, 60 * second)) {
    EXPECT_TRUE(!window.final && window.totals == true_total(window.rounds));
  }
}

TEST_P(OpenRoundsOfAnyMetric, AnOldViewHasNothingOfWhatCameSince) {
  logged.commit({logged.supplement(1, 0, {})});
  for (Round first = 0; first < 30'000; first += 1000) {
    report_all(logged, {first, first + 1000},
               [](SensorId id, Round) { return id == 4 ? std::nullopt : std::optional(50); });
  }
  const View earlier = logged.view();
  const std::vector<CellTotals> before = total({0, 30'000});
  logged.commit({logged.supplement(1, 0, {{4, 9000, 1}, {4, 20'000, 99}})});
  logged.start_chapter();
  logged.commit({});
  logged.store().keep_up();
  EXPECT_TRUE(total_of(earlier, {0, 30'000}) == before);
  EXPECT_EQ(total({0, 30'000})[1].extremes, (GetParam() ? Extremes{1, 99, 4, 4} : Extremes{}));
  EXPECT_EQ(total({9001, 20'000})[1].extremes, (GetParam() ? Extremes{50, 50, 3, 3} : Extremes{}));
}

TEST_F(OpenRounds, AStrayReadingIsListedButIsNotTheNewest) {
  constexpr Round stray = 5'000'000;
  // The binding source makes the campus go by the clock, and these rounds run ahead of that.
  logged.attach(0, 0, false, {.is_replay = true});
  logged.report(0, {0, 10}, mixed_value);
  logged.attach(1, stray, true);
  logged.report(1, {stray, stray + 1}, [](SensorId, Round) { return 1; });
  report_in_chapters(0, {10, 1000}, 2);
  logged.store().keep_up();
  EXPECT_EQ(newest_round(logged.view()), 999);
  EXPECT_EQ(newest_end(logged.view()), 1000);
  const std::vector<Listed> windows = list(logged, {0, no_round}, 60 * second);
  ASSERT_EQ(windows.size(), 2);
  EXPECT_EQ(windows[0].rounds.end, 1000);
  EXPECT_EQ(windows[1].rounds.end, stray + 1);
  EXPECT_EQ(windows[1].totals[1].count, 2);
}

TEST_F(OpenRounds, StraySkipsHideNoRoundFromAReplicaThatStartsAtACheckpoint) {
  constexpr Round stray = 5'000'000;
  logged.report(0, {0, 10}, mixed_value);
  logged.attach(1, stray, true);
  logged.report(1, {stray, stray + 1}, [](SensorId, Round) { return std::nullopt; });
  logged.store().keep_up();
  const LoggedCampus::Checkpoint base = logged.checkpoint();
  logged.start_chapter();
  logged.report(0, {10, 20}, [](SensorId, Round) { return 1; });
  logged.restart(base);
  EXPECT_EQ(logged.view().first_round, 0);
  EXPECT_EQ(total({10, 20})[0].count, 30);
}

TEST_F(OpenRounds, AReadStopsOnceItsReaderHasLeft) {
  report_in_chapters(0, {0, 10'000}, 100);
  const std::stop_source reader;
  View view = logged.view();
  Pace pace(logged.store().turns(), reader.get_token());
  view.pace = &pace;
  Listing listing(7 * second);
  listing.choose(store::Columns::first(2), 1);
  int listed = 0;
  const auto leave = [&](const Item&) { return reader.request_stop() && ++listed; };
  EXPECT_THROW(listing.list_provisional(view, {0, no_round}, leave), Cancelled);
  EXPECT_EQ(listed, 1);
}

}  // namespace
}  // namespace grove
