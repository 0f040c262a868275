#include <gmock/gmock.h>

#include <map>
#include <random>

#include "gateway/admission/thrift.h"
#include "protocol/wire/readings.h"
#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Micros period = 25 * millisecond;
constexpr Round per_second = second / period;

// By row, shift and position.
using Rows = std::map<std::tuple<Round, Round, std::uint32_t>, std::uint64_t>;

struct WavesTest : ::testing::Test, GatewayRig {
  WavesTest() : GatewayRig({}, two_floors_with(period), {.slack_bytes = 0}) { settle(0); }

  void reopen() {
    write();
    restart();
  }
  SpooledLease& lease() { return spool().leases_in(0).front(); }
  void pass(Round row, Round answered_below = 0) {
    spool().advance(lease(), {.passed_below = row, .answered = {answered_below}});
  }
  void flush(RoundRange rounds, std::uint32_t position = 0) {
    ASSERT_TRUE(
        spool().add_run({&lease(), position}, rounds.first, std::vector<std::uint64_t>(rounds.size(), 7)));
    spool().place(lease());
  }
  Rows rows() {
    Rows found;
    lease().rows().for_each({0, no_round}, [&](const RowStore::Slice& slice) {
      slice.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
        EXPECT_TRUE(found.emplace(std::tuple(row, slice.strip.shift, position), steps).second);
      });
    });
    return found;
  }
  std::set<Round> shifts() {
    std::set<Round> found;
    for (const auto& [place, steps] : rows()) found.insert(std::get<1>(place));
    return found;
  }
  Round end_row() { return lease().rows().end_before(no_round); }
};

TEST(Arrivals, SensorsThatArriveTogetherTravelAsTheyWouldAlone) {
  constexpr std::uint32_t sensors = 6;
  std::mt19937 dice(1);
  const auto contents = [](const RowStore& rows, const std::vector<Addition>& rest) {
    std::multiset<std::tuple<Round, Round, std::uint32_t, std::uint64_t>> found;
    rows.skim([&](const RowStore::Slice& slice) {
      slice.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
        found.emplace(row, row - slice.strip.shift, position, steps);
      });
    });
    for (const Addition& each : rest) found.emplace(no_round, each.rounds.first, each.position, each.steps);
    return found;
  };
  for (int trial = 0; trial < 300; ++trial) {
    // The first of each pair takes a flush's sensors together, and the second takes them one at a time.
    std::array<Arrivals, 2> arrivals;
    std::array<RowStore, 2> rows;
    std::array<std::vector<Addition>, 2> rest;
    Arrivals::Rules rules{.passed_below = 60'000, .ladder = WaveLadder(period)};
    const auto place = [&](std::size_t way) {
      rules.unanswered_supplements = rest.at(way).size();
      std::ranges::move(arrivals.at(way).place(rules, rows.at(way)), std::back_inserter(rest.at(way)));
    };
    for (int flush = 0; flush < 6; ++flush) {
      rules.passed_below += dice() % 100;
      rules.is_thrifty = dice() % 2 == 0;
      rules.rows_end = dice() % 8 == 0 ? rules.passed_below + dice() % 20 : no_round;
      const Round first = rules.passed_below + 10 - dice() % (Round{10} << dice() % 13);
      std::vector<std::uint64_t> steps(1 + dice() % (dice() % 2 == 0 ? 3 : 90));
      for (std::uint32_t position = 0; position < sensors; ++position) {
        if (dice() % 5 == 0) continue;
        for (std::uint64_t& value : steps) value = dice() % 6 == 0 ? no_reading : dice() % 1000;
        for (Arrivals& way : arrivals) way.add(position, first, steps);
        place(1);
      }
      place(0);
    }
    ASSERT_EQ(contents(rows[0], rest[0]), contents(rows[1], rest[1])) << trial;
  }
}

TEST(WaveLadder, EveryLatenessHasANearRungAndRelaysTakeThemAll) {
  const WaveLadder ladder(period);
  std::set<Round> shifts;
  for (Round behind = 1; behind <= ladder.highest(); ++behind) {
    const auto [shift, below] = ladder.rung_for(behind);
    ASSERT_TRUE(below < behind && behind <= shift) << behind;
    ASSERT_LE(shift - below, (behind <= 16 * per_second ? 1 : 16) * per_second);
    shifts.insert(shift);
  }
  EXPECT_LE(shifts.size(), max_source_waves);
  EXPECT_EQ(WaveLadder(2 * second).highest(), 0);
}

TEST(WaveLadder, WithFewRoundsAMinutesFlushLeavesWithinASecond) {
  for (const Round rate : {1, 2}) {
    const WaveLadder ladder(second / static_cast<Micros>(rate));
    std::set<Round> shifts{ladder.short_shift_for(1)};
    for (Round behind = 1; behind <= ladder.highest(); ++behind) {
      const auto [shift, below] = ladder.rung_for(behind);
      ASSERT_TRUE(below < behind && behind <= shift) << behind;
      ASSERT_LE(shift - below, (behind <= 60 * rate ? 1 : 16) * rate);
      shifts.insert(shift);
    }
    EXPECT_LE(shifts.size(), max_source_waves);
  }
}

TEST_F(WavesTest, AFreshFlushLeavesWithinASecond) {
  pass(1000);
  flush({880, 1005});
  EXPECT_THAT(shifts(), ElementsAre(0, 40, 80, 120));
  EXPECT_EQ(lease().rows().next_row(0), 1000);
  EXPECT_EQ(end_row(), 1040);
  EXPECT_EQ(lease().rows().oldest_late_round(), 880);
  EXPECT_EQ(lease().rows().oldest_late_round_from(0), 880);
  EXPECT_EQ(lease().rows().oldest_late_round_from(1010), 890);
  EXPECT_EQ(lease().rows().oldest_late_round_from(1040), no_round);
  pass(1010, 1010);
  EXPECT_EQ(lease().rows().oldest_late_round(), 890);
}

TEST_F(WavesTest, AReadingThatOnlyJustMissedItsRowTakesOneOfTheNext) {
  pass(1000);
  flush({999, 1000});
  flush({995, 1000}, 1);
  EXPECT_THAT(shifts(), ElementsAre(2, 10));
}

TEST_F(WavesTest, AThriftyFlushIsOneWaveEvenIfItComesInParts) {
  lease().set_thrifty(true);
  pass(1000);
  flush({610, 700});
  pass(1005);
  flush({700, 1000});
  EXPECT_THAT(shifts(), ElementsAre(400));
}

TEST_F(WavesTest, OnlyAFewReadingsOrThoseBeyondTheLadderAreSupplements) {
  pass(50'000);
  flush({45'000, 45'010});
  EXPECT_EQ(lease().additions().size(), 10);
  flush({46'000, 47'000});
  EXPECT_EQ(lease().additions().size(), 10);
  flush({0, 1000});
  EXPECT_EQ(lease().additions().size(), 1010);
  EXPECT_EQ(spool().reading_count(), 2010);
}

TEST_F(WavesTest, ALeaseThatEndsNeedsNoFarRow) {
  lease().set_thrifty(true);
  pass(1000);
  flush({0, 1000});
  pass(1100);
  LeaseTerms terms = lease().terms();
  terms.lease.rows_end = 1100;
  spool().set_terms(terms);
  const Rows before = rows();
  EXPECT_LE(end_row(), 1100);
  reopen();
  EXPECT_EQ(rows(), before);
  EXPECT_EQ(readings_of(lease()).size(), 1000);
}

TEST_F(WavesTest, EachCellIsInOneRowThatNeverChangesOnceItIsPassed) {
  std::mt19937_64 random(1);
  std::map<std::pair<Round, std::uint32_t>, std::uint64_t> unanswered;
  std::set<std::pair<Round, std::uint32_t>> filled;
  pass(300);
  for (Round passed = 300, answered = 0; passed < 3000;) {
    lease().set_thrifty(random() % 2 == 0);
    const auto position = static_cast<std::uint32_t>(random() % 3);
    const std::uint64_t spread = random() % 2 == 0 ? 16 : max_steps;
    const Rows before = rows();
    for (Round round = passed + 20 - random() % 300, left = random() % 100; left > 0;
         --left, round += 1 + random() % 2) {
      const std::uint64_t steps = random() % spread;
      ASSERT_EQ(spool().add({&lease(), position}, round, steps), filled.emplace(round, position).second);
      if (filled.size() > unanswered.size() + answered) unanswered[{round, position}] = steps;
    }
    spool().place(lease());
    if (random() % 4 == 0) reopen();

    std::map<std::pair<Round, std::uint32_t>, std::uint64_t> held;
    for (const auto& [place, steps] : rows()) {
      const auto [row, shift, sensor] = place;
      ASSERT_TRUE(held.emplace(std::pair(row - shift, sensor), steps).second);
      ASSERT_TRUE(row >= passed || before.contains(place));
    }
    ASSERT_EQ(held, unanswered);
    ASSERT_EQ(spool().reading_count(), unanswered.size());

    passed += random() % 30;
    const Round answered_below = std::max(lease().progress().answered.row, passed - random() % 50);
    for (const auto& [place, steps] : rows()) {
      const auto [row, shift, sensor] = place;
      if (row < answered_below) answered += unanswered.erase({row - shift, sensor});
    }
    pass(passed, answered_below);
  }
  EXPECT_THAT(lease().additions(), IsEmpty());
}

TEST_F(WavesTest, ARunStopsAtAFilledCellAndFirstEmptyFindsEachGap) {
  flush({0, 3000});
  flush({3001, 3100});
  EXPECT_FALSE(spool().add_run({&lease(), 0}, 3000, std::vector<std::uint64_t>(2, 7)));
  EXPECT_EQ(lease().first_empty_round(5, 0), 3000);
  EXPECT_EQ(lease().first_empty_round(3001, 0), 3100);
  EXPECT_EQ(lease().first_empty_round(5, 1), 5);
}

TEST(SenderHabits, RowsWaitForPromptSendersOnlyAndNotForLong) {
  SenderHabits habits;
  habits.note_run(996, 1000, per_second);
  EXPECT_FALSE(habits.has_tardy_sender(1000));
  habits.note_run(600, 1000, per_second);
  EXPECT_EQ(habits.patience(1001), 5);
  habits.note_run(1001, 1001, per_second);
  EXPECT_EQ(habits.patience(1001), 0) << "a reading on time waits for nobody";
  habits.note_run(1196, 1200, per_second);
  EXPECT_EQ(habits.patience(1200), 5);
  EXPECT_TRUE(habits.has_tardy_sender(1000 + 30 * per_second));
  EXPECT_EQ(habits.patience(1200 + 5 * per_second), 0);
  EXPECT_FALSE(habits.has_tardy_sender(1000 + 300 * per_second));
}

TEST(Thrift, BeginsWhenRowsStaySlowAndLastsLongerAfterARelapse) {
  Thrift thrift;
  // Each row takes 1.5 s, and the last 2 s.
  const auto stall = [&](Round row, Micros from) {
    thrift.note(row + 1, row, from - 3 * second);
    thrift.note(row + 2, row + 1, from - 1500 * millisecond);
    thrift.note(row + 3, row + 2, from);
    EXPECT_FALSE(thrift.is_on(from));
    thrift.note(row + 3, row + 2, from + 2 * second);
    thrift.note(row + 3, row + 3, from + 2 * second);
  };
  stall(0, 1000 * second);
  EXPECT_TRUE(thrift.is_on(1021 * second));
  stall(3, 1030 * second);
  EXPECT_TRUE(thrift.is_on(1071 * second));
  stall(6, 2000 * second);
  EXPECT_FALSE(thrift.is_on(2023 * second));
}

TEST(Thrift, WhereThePlanHasRoomOnlyALongQueueBeginsIt) {
  const auto is_ever_on = [](const auto& answered_at) {
    Thrift thrift;
    thrift.set_allowance(90, 1);
    return std::ranges::any_of(std::views::iota(Round{10}, Round{1000}), [&](Round row) {
      const Micros now = static_cast<Micros>(row) * second;
      thrift.note(row, answered_at(row), now);
      return thrift.is_on(now);
    });
  };
  EXPECT_FALSE(is_ever_on([](Round row) { return row - 3; }));
  EXPECT_FALSE(is_ever_on([](Round row) { return row > 100 && row < 700 ? 100 : row - 1; }));
  EXPECT_TRUE(is_ever_on([](Round row) { return row / 2; }));
}

TEST(Thrift, TakesNoBusyProcessorsForFullLinks) {
  const auto is_on_with = [](Micros linger, Round answer_s) {
    Thrift thrift;
    thrift.set_linger(linger);
    for (Round row = 10; row < 100; ++row)
      thrift.note(row, row - answer_s, static_cast<Micros>(row) * second);
    return thrift.is_on(100 * second);
  };
  EXPECT_TRUE(is_on_with(0, 3));
  EXPECT_FALSE(is_on_with(512 * millisecond, 3));
  EXPECT_TRUE(is_on_with(512 * millisecond, 8));
}

TEST(Thrift, TakesNoOutageAndItsBacklogForFullLinks) {
  Thrift thrift;
  Round answered = 0;
  for (Round tick = 0; tick < 2000; ++tick) {
    // In every 20 s, 10 have no verdict, and the backlog then takes 2.5.
    if (tick % 200 >= 100) answered = std::min(tick, answered + 5);
    const Micros now = static_cast<Micros>(tick) * 100 * millisecond;
    thrift.note(tick + 1, answered, now);
    ASSERT_FALSE(thrift.is_on(now) && answered == tick) << tick;
  }
}

}  // namespace
}  // namespace grove::gateway
