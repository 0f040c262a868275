#include "results/two_floors.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Rows : public testing::Test {
 protected:
  Rows() { logged.attach_all(); }

  LoggedCampus logged{two_floors(), scratch_folder()};
};

TEST_F(Rows, WritesTheDocumentedRow) {
  report_all(logged, {0, 8}, [](SensorId sensor, Round) {
    return sensor < 2 ? std::optional<std::uint64_t>(6100 + 50 * sensor) : std::nullopt;
  });
  EXPECT_EQ(
      text_of(logged, {7, 8}, Format::json),
      R"({"round": 7, "status": "final", "metric": "t", "unit": "degC", "group": {"floor": "1"}, "count": 2, )"
      R"("expected": 3, "sum": "42.50", "sum_squares": "903.2500", "mean": 21.25, "variance": 0.0625, )"
      R"("sample_variance": 0.125, "complete": true})"
      "\n"
      R"({"round": 7, "status": "final", "metric": "t", "unit": "degC", "group": {"floor": "2"}, "count": 0, )"
      R"("expected": 2, "sum": "0.00", "sum_squares": "0.0000", "mean": null, "variance": null, )"
      R"("sample_variance": null, "complete": true})"
      "\n");
  EXPECT_EQ(text_of(logged, {7, 8}, Format::csv, {.group_by = {{"building"}}}),
            "7,2023-11-14T22:13:23.375Z,final,t,'=A1,2,5,42.50,903.2500,21.25,0.0625,0.125,true,degC\n");
  EXPECT_THAT(missing_in(logged.view(), 7).named, ElementsAre(2, 3, 4));
}

TEST_F(Rows, AnOpenRoundHasItsTrueCount) {
  logged.report(0, {0, 2}, [](SensorId, Round) { return 1; });
  logged.report(1, {0, 1}, [](SensorId, Round) { return 1; });
  const View before = logged.view();
  const std::vector<Listed> listed = list(logged);
  ASSERT_EQ(listed.size(), 2);
  EXPECT_TRUE(listed[0].final);
  EXPECT_FALSE(listed[1].final);
  EXPECT_EQ(listed[1].totals[0].count, 3);
  EXPECT_EQ(listed[1].totals[1].count, 0);

  logged.report(0, {2, 5}, mixed_value);
  EXPECT_THAT(changed_since(logged.view(), before.applied), RoundSet({2, 5}));
  EXPECT_THAT(missing_in(before, 2).named, ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(Rows, IsExactBeforeAndAfterAFlush) {
  report_untidily(logged, {0, 30'000}, 1);
  expect_exact(logged, {0, 30'000});
  logged.unix_time += 3600 * second;
  logged.commit({});
  logged.store().keep_up();
  expect_exact(logged, {0, 30'000});

  EXPECT_TRUE(total_of(logged.view(), {7, 29'990}) == true_totals({7, 29'990}));
}

TEST_F(Rows, WindowsFollowTheClockAndCoverEveryRound) {
  report_untidily(logged, {0, 6000}, 2);
  logged.store().keep_up();
  const std::vector<Listed> windows = list(logged, {0, no_round}, 60 * second);
  ASSERT_EQ(windows.size(), 3);
  Round next = 0;
  for (const Listed& window : windows) {
    EXPECT_EQ(window.rounds.first, next);
    EXPECT_TRUE(next == 0 || logged.view().timeline->start_of(next) % (60 * second) == 0);
    EXPECT_EQ(window.final, &window != &windows.back());
    EXPECT_TRUE(window.totals == true_totals(window.rounds));
    next = window.rounds.end;
  }
  EXPECT_EQ(next, 6000);
}

TEST_F(Rows, ListsOnlyTheStartOfARunOfEmptyRounds) {
  constexpr Round far = 10'000'000;
  logged.attach_all(5);
  report_all(logged, {5, 6});
  report_all(logged, {6, 9}, nothing);
  report_all(logged, {9, 10});
  logged.attach_all(far);
  report_all(logged, {far, far + 1});
  logged.store().keep_up();

  const std::vector<Listed> listed = list(logged);
  ASSERT_EQ(listed.size(), 5 + Listing::max_listed_empty_rounds + 1);
  EXPECT_EQ(listed.front().rounds.first, 5);
  EXPECT_EQ(listed.back().rounds.first, far);
  EXPECT_EQ(list(logged, {109, far}).size(), 1) << "the same wherever a reader starts";
  EXPECT_THAT(list(logged, {110, far}), IsEmpty());
  EXPECT_EQ(list(logged, {0, no_round}, second).size(), 2);
  EXPECT_EQ(last_occupied(logged.view(), {0, far}), 9);
}

TEST_F(Rows, LeavesOutRoundsThatEveryoneSkipped) {
  report_all(logged, {0, 1});
  for (Round first = 1; first < 50'000; first += 1000) {
    logged.start_chapter();
    report_all(logged, {first, first + 1000}, nothing);
  }
  EXPECT_EQ(last_occupied(logged.view(), logged.view().final_rounds()), 0);
  EXPECT_EQ(list(logged).size(), 1 + Listing::max_listed_empty_rounds);
}

TEST_F(Rows, ListsOneSeriesAsAmongAll) {
  report_untidily(logged, {0, 5000}, 1);
  // Only the other floor has readings here, for longer than empty rounds are listed.
  logged.report(0, {5000, 5300}, mixed_value);
  logged.report(1, {5000, 5300}, nothing);
  Listing listing(0);
  listing.choose(Selection(logged.view().timeline, {.tags = {{"floor", {"2"}}}}).columns());
  Round next = 0;
  listing.list_final(logged.view(), {0, no_round}, [&](const Item& item) {
    EXPECT_EQ(item.rounds.first, next++);
    EXPECT_TRUE(totals_in(item)[0] == (next <= 5000 ? true_totals(item.rounds)[1] : CellTotals{})) << next;
    return true;
  });
  EXPECT_EQ(next, 5300);
}

TEST_F(Rows, KeepsTheCampusThatEachRoundWasMadeUnder) {
  const auto ten = [](SensorId, Round) { return 10; };
  report_all(logged, {0, 2}, ten);
  const Campus edited = two_floors(R"("min": 0, "max": 100, "resolution": 0.5)", 4);
  logged.commit({SetCampus{std::make_shared<Campus>(apply_edit(*logged.ledger().campus(), edited))}});
  logged.attach_all(2);
  report_all(logged, {2, 5}, ten);

  const Filter floor_2{.tags = {{"floor", {"2"}}}};
  EXPECT_THAT(text_of(logged, {1, 2}, Format::csv, floor_2),
              testing::EndsWith(",2,2,2,-79.80,3184.0200,-39.9,0,0,true,degC\n"));
  EXPECT_THAT(text_of(logged, {2, 3}, Format::csv, floor_2),
              testing::EndsWith(",2,4,4,20.0,100.00,5,0,0,true,degC\n"));
  const std::string both = text_of(logged, {0, 5}, Format::csv, floor_2, Listing::whole_range);
  EXPECT_THAT(both, HasSubstr(",2,16,16,-99.60,6668.0400,"));
}

TEST(Windows, AreExactPast128Bits) {
  constexpr std::uint64_t top = std::uint64_t{1} << 53;
  LoggedCampus logged(two_floors(fmt::format(R"("min": 0, "max": {}, "resolution": 1)", top)),
                      scratch_folder());
  logged.attach_all();
  constexpr Round end = Round{1} << 20;
  for (SegmentId segment = 0; segment < segment_count; ++segment) {
    Partial partial = logged.partial({&segment, 1}, {0, 1024}, [&](SensorId, Round) { return top; });
    for (; partial.rounds.first < end; partial.rounds = {partial.rounds.end, partial.rounds.end + 1024}) {
      logged.commit({partial});
    }
  }
  logged.store().keep_up();
  // 5 * 2^20 readings of 2^53: the squares come to 5 * 2^126.
  EXPECT_THAT(
      text_of(logged, {0, end}, Format::csv, {.group_by = std::vector<std::string>{}}, Listing::whole_range),
      HasSubstr(",5242880,5242880,47223664828696452136960,425352958651173079329218259289710264320,"
                "9007199254740992,0,0"));
}

TEST_F(Rows, NamesWhatIsWrongWithAFilter) {
  const auto select = [&](const Filter& filter) {
    return [=, this] { Selection(logged.view().timeline, filter); };
  };
  EXPECT_THAT(select({.metrics = {"tmp"}}), testing::ThrowsMessage<UserError>(HasSubstr("the campus has t")));
  EXPECT_THAT(select({.group_by = {{"wing"}}}), testing::ThrowsMessage<UserError>(HasSubstr("tag 'wing'")));
}

TEST(Csv, TextNeverRunsAsAFormula) {
  EXPECT_EQ(csv_text("=1+1"), "'=1+1");
  EXPECT_EQ(csv_text("-2+3"), "'-2+3");
  EXPECT_EQ(csv_text("-1"), "-1");
  EXPECT_EQ(csv_text("@a,\"b\"\n"), "\"'@a,\"\"b\"\"?\"");
}

}  // namespace
}  // namespace grove
