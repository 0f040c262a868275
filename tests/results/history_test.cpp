#include <fstream>

#include "results/aged_campus.h"

namespace grove {
namespace {

using testing::IsEmpty;

// As when a held value's repeat is confirmed: its withdrawal and its replacement cancel in the sums.
TEST(Archive, KeepsAGainThatHasOnlyExtremes) {
  AgedCampus logged("");
  const Timeline& timeline = *logged.view().timeline;
  const RoundRange minute = timeline.window_of(0, Archive::minute);
  const std::filesystem::path folder = scratch_folder() / "own";
  create_directories(folder);
  Archive archive(folder);
  std::vector<Totals> gain(timeline.campus->series.size());
  gain[0].extremes = Extremes::of(90, 0);
  archive.add(timeline, minute, {{minute.first, gain}});
  std::vector<Totals> totals(gain.size());
  archive.read(timeline, minute, totals);
  EXPECT_EQ(totals, gain);
}

TEST(History, MinutesOutliveTheirRoundsAndTheIndex) {
  AgedCampus logged("");
  logged.expect_whole_history();
  EXPECT_THROW(list(logged, {0, aged_end}), RoundsGone);
  EXPECT_THROW(list(logged, {0, aged_end}, 5 * second), RoundsGone);
  EXPECT_THROW(list(logged, {1, aged_end}, Listing::whole_range), RoundsGone);
  EXPECT_THROW(list(logged, {0, 5000}, Listing::whole_range), RoundsGone);

  logged.restart(logged.base, [](const auto& index) { std::filesystem::remove_all(index); });
  logged.expect_whole_history();
  logged.store().keep_up();
  logged.expect_whole_history();
}

// The parameter is whether the metric has extremes.
using HistoryOfAnyMetric = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, HistoryOfAnyMetric, testing::Bool());

TEST_P(HistoryOfAnyMetric, ALostArchiveIsSaidToBeLackingAndIsCopiedFromAnotherReplica) {
  AgedCampus whole("-whole", GetParam());
  AgedCampus lacking("-lacking", GetParam());
  lacking.restart(lacking.base, [](const auto& index) {
    std::ofstream(index.parent_path() / "archive.sqlite") << std::string(9999, 'x');
  });
  EXPECT_EQ(lacking.store().history().first_round(lacking.view()), dropped_end);
  EXPECT_THROW(list(lacking, {0, aged_end}, 60 * second), RoundsGone);

  const auto deliver_twice = [](AgedCampus& from, AgedCampus& to) {
    from.store().keep_up();
    for (const Bytes& message : from.take_sent()) {
      for (int copy = 0; copy < 2; ++copy) to.store().on_peer_message(1, message);
    }
  };
  deliver_twice(lacking, whole);
  deliver_twice(whole, lacking);
  lacking.store().keep_up();
  EXPECT_THAT(lacking.store().history().gaps(lacking.view()), IsEmpty());
  lacking.expect_whole_history();
  if (!GetParam()) return;
  EXPECT_THROW(list(lacking, {0, dropped_end + 1}, Listing::whole_range), RoundsGone)
      << "the copied minute has the extremes of later rounds";
}

TEST_P(HistoryOfAnyMetric, AMinuteThatNeverEndsIsCopiedToo) {
  for (const Round last_end : {dropped_end, dropped_end + 50}) {
    AgedCampus whole("-whole", GetParam(), last_end);
    AgedCampus lacking("-lacking", GetParam(), last_end);
    lose_archive(lacking, lacking.base);
    EXPECT_TRUE(lacking.store().awaits_history(lacking.view()));
    EXPECT_FALSE(lacking.store().awaits_history(lacking.view(), {dropped_end, no_round}));
    for (int exchange = 0; exchange < 3; ++exchange) {
      deliver(lacking, whole);
      deliver(whole, lacking);
    }
    EXPECT_THAT(lacking.store().history().gaps(lacking.view()), IsEmpty());
    const std::vector<Listed> all = list(lacking, {0, last_end}, Listing::whole_range);
    ASSERT_EQ(all.size(), 1);
    EXPECT_TRUE(all[0].totals == true_totals({0, last_end}, GetParam()));
  }
}

TEST(History, IsNoLongerAwaitedOnceEveryPeerLacksItToo) {
  AgedCampus asker("-asker");
  AgedCampus peer("-peer");
  for (AgedCampus* logged : {&asker, &peer}) lose_archive(*logged, logged->base);
  for (const std::uint32_t as_peer : {1, 2}) {
    EXPECT_TRUE(asker.store().awaits_history(asker.view()));
    deliver(asker, peer);
    deliver(peer, asker, as_peer);
  }
  EXPECT_FALSE(asker.store().awaits_history(asker.view()));
}

TEST(IndexFormat, TheFirstIsUpgradedWithoutReadingItsWholeDaysAgain) {
  LoggedCampus logged(two_floors(R"("min": -40, "max": 125, "resolution": 0.01)", 2, R"("round_ms": 60000,)"),
                      scratch_folder());
  constexpr Round last_end = 15'000;  // Ten days.
  logged.attach_all();
  for (Round first = 0; first < last_end; first += 30) {
    logged.start_chapter();
    report_all(logged, {first, first + 30});
  }
  logged.store().keep_up();
  const LoggedCampus::Checkpoint checkpoint = logged.checkpoint();
  logged.restart(checkpoint, [&](const auto& index) {
    sqlite::Connection file(index / "index.sqlite", "");
    file.run("DELETE FROM summaries WHERE past > ?", {last_end - 30});
    for (const char* step :
         {"DROP TABLE spans", "DROP TABLE mark", "DROP TABLE folds", "PRAGMA user_version = 1"})
      file.run(step);
  });
  EXPECT_EQ(logged.indexed_at_start, checkpoint.index);
  logged.entries_read = 0;
  logged.store().keep_up();
  EXPECT_LT(logged.entries_read, 110) << "a day has 96 of the 1,000";
  expect_exact(logged, {0, last_end});
}

}  // namespace
}  // namespace grove
