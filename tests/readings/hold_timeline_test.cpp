#include "model/readings/hold_timeline.h"

#include <gmock/gmock.h>

#include <random>

namespace grove {
namespace {

using Outcome = HoldTimeline::Outcome;
using Kind = HoldTimeline::End::Kind;
using Values = std::map<Round, std::uint64_t>;

// What has been counted. A report's own cell is for good, and so is any before the seal.
struct Cells {
  Values values;
  std::set<Round> filled;
  Round sealed_below = 0;
  int verdicts = 0;
  int amendments = 0;

  bool set(Round round, std::uint64_t steps) {
    if (round < sealed_below || filled.contains(round)) return false;
    amendments += values.contains(round) && values[round] != steps ? 1 : 0;
    values[round] = steps;
    if (steps == no_reading) values.erase(round);
    return true;
  }
};

// Rounds last 10.
class HoldTimelineTest : public testing::Test {
 protected:
  static HoldTimeline::Moment at(Micros time) { return {static_cast<Round>(time / 10), time % 10}; }
  Outcome add(Micros time, std::uint64_t steps) {
    return timeline.add(HeldValue::of(at(time), steps, hold, 10), HoldTimeline::Earlier::keeps_round);
  }
  void end(Kind kind, Micros stamp, Micros arrival) { timeline.end({kind, at(stamp), at(arrival).round}); }
  const Values& count(Round end) {
    for (Round round = 0; (round = timeline.next_report()) < end;) {
      const bool has_cell = cells.set(round, timeline.first_value_of(round));
      if (has_cell) cells.filled.insert(round), ++cells.verdicts;
      timeline.count_report(has_cell);
    }
    for (; !timeline.unanswered().empty(); ++cells.verdicts) timeline.answer(*timeline.unanswered().begin());
    timeline.for_each_run({0, end}, [&](RoundRange run, std::uint64_t steps) {
      for (Round round = run.first; round < run.end; ++round) cells.set(round, steps);
    });
    return cells.values;
  }
  void seal(Round round) { timeline.close_before(cells.sealed_below = round); }
  void store_and_load() {
    Bytes bytes;
    ByteWriter out(bytes);
    encode(out, timeline);
    ByteReader in(bytes);
    timeline = decoded<HoldTimeline>(in);
    EXPECT_TRUE(in.done());
  }
  // One digit for each round, and a dot for an empty one.
  std::string rounds(Round end) {
    std::string text(end, '.');
    for (const auto& [round, steps] : count(end)) text.at(round) = static_cast<char>('0' + steps);
    return text;
  }

  Micros hold = 1000;
  HoldTimeline timeline;
  Cells cells;
};

TEST_F(HoldTimelineTest, ALateReportTakesItsRoundsBackFromRepeats) {
  add(0, 1);
  EXPECT_EQ(rounds(8), "11111111");
  add(50, 3);
  add(20, 2);
  EXPECT_EQ(rounds(9), "112223333");
  EXPECT_EQ(cells.verdicts, 3);
}

TEST_F(HoldTimelineTest, AReportThatHasCountedInItsOwnRoundStays) {
  add(10, 1);
  count(4);
  EXPECT_EQ(add(15, 2), Outcome::held);
  EXPECT_EQ(add(12, 3), Outcome::duplicate);
  EXPECT_EQ(rounds(5), ".1222");
}

TEST_F(HoldTimelineTest, SoDoesOneThatStillWaitsForIt) {
  add(10, 1);
  EXPECT_EQ(add(15, 2), Outcome::held);
  store_and_load();
  EXPECT_EQ(add(16, 3), Outcome::replaces);
  EXPECT_EQ(rounds(5), ".1333");
}

TEST_F(HoldTimelineTest, ALateBadValueWithdrawsTheRepeatsAfterIt) {
  add(0, 1);
  count(8);
  end(Kind::stamped, 30, 80);
  EXPECT_EQ(rounds(9), "111......");
  add(60, 2);
  EXPECT_EQ(rounds(10), "111...2222");
  end(Kind::stamped, 30, 100);
  EXPECT_EQ(rounds(12), "111...222222") << "a retry of the bad value is no news";
}

TEST_F(HoldTimelineTest, ABadValueWithAnOldStampEndsTheHoldEachTimeThatItArrives) {
  add(20, 1);
  end(Kind::stamped, 0, 40);
  add(60, 2);
  end(Kind::stamped, 0, 80);
  EXPECT_EQ(rounds(10), "..11..22..");
}

TEST_F(HoldTimelineTest, ADeathEndsAValueFromAClockThatIsAhead) {
  add(30, 1);
  end(Kind::unstamped, 10, 10);
  EXPECT_EQ(rounds(8), "...1....");
}

TEST_F(HoldTimelineTest, AQueuedDeathDoesNotEndTheValueBehindIt) {
  add(0, 1);
  end(Kind::unstamped, 50, 50);
  add(30, 2);
  EXPECT_EQ(rounds(8), "11122222");
}

TEST_F(HoldTimelineTest, HistoryIsHeldOnlyUntilTheEndAfterIt) {
  const auto add_history = [&](Micros time, std::uint64_t steps) {
    end(Kind::before_history, 0, 0);
    store_and_load();
    add(time, steps);
  };
  add(0, 1);
  end(Kind::restart, 50, 50);
  end(Kind::stamped, 50, 50);
  add_history(20, 2);
  add_history(30, 3);
  EXPECT_EQ(rounds(7), "11233..");
  add_history(70, 4);
  end(Kind::unstamped, 100, 100);
  add_history(80, 5);
  EXPECT_EQ(rounds(12), "11233..455..");
  end(Kind::stamped, 120, 120);
  end(Kind::stamped, 160, 160);
  add_history(130, 6);
  EXPECT_EQ(rounds(18), "11233..455...6....");
}

TEST_F(HoldTimelineTest, ACurrentValueWithAnOldStampIsHeldAgainFromItsMessageOn) {
  add(0, 1);
  end(Kind::stamped, 20, 20);
  end(Kind::before_current, 40, 40);
  store_and_load();
  add(0, 1);
  end(Kind::stamped, 20, 60);
  EXPECT_EQ(rounds(8), "11..11..") << "the second fault is no retry";
  add(80, 2);
  end(Kind::stamped, 110, 110);
  end(Kind::before_current, 130, 130);
  add(90, 3);
  EXPECT_EQ(rounds(15), "11..11..233..33");
}

TEST_F(HoldTimelineTest, CurrentValuesAndFaultsWithOneStampTakeTurns) {
  add(0, 1);
  end(Kind::stamped, 1, 20);
  end(Kind::before_current, 40, 40);
  add(1, 2);
  end(Kind::stamped, 1, 60);
  EXPECT_EQ(rounds(8), "1...22..");
}

TEST_F(HoldTimelineTest, AValueThatComesAgainUndoesOnlyEndsThatCameAgain) {
  const auto repeat_both = [&](Micros arrival) {
    end(Kind::repeated, arrival, arrival);
    store_and_load();
    end(Kind::before_repeat, 0, arrival + 10);
    add(0, 1);
  };
  add(0, 1);
  repeat_both(20);
  end(Kind::unstamped, 50, 50);
  repeat_both(60);
  EXPECT_EQ(rounds(9), "11.11....");
}

TEST_F(HoldTimelineTest, NoRetryRevivesAnEndedHold) {
  const auto send = [&] {
    for (const auto& [time, steps] : Values{{0, 1}, {10, 2}, {20, 3}, {40, 4}})
      add(static_cast<Micros>(time), steps);
    add(40, 5);
  };
  send();
  end(Kind::unstamped, 60, 60);
  for (const Round sealed : {0, 3, 8}) {
    EXPECT_EQ(rounds(9), "123345...");
    seal(sealed);
    store_and_load();
    send();
  }
  EXPECT_EQ(rounds(9), "123345...");
}

TEST_F(HoldTimelineTest, ADeviceThatReturnsWithItsClockBehindIsHeldAgain) {
  add(40, 1);
  end(Kind::unstamped, 60, 60);
  count(7);
  add(10, 2);
  EXPECT_EQ(rounds(8), ".2221122");
  add(40, 1);
  add(30, 3);
  EXPECT_EQ(rounds(9), ".22311333") << "the retry of the old value changes nothing";
}

TEST_F(HoldTimelineTest, ABirthIsTheStateEvenIfItsRoundIsTaken) {
  for (const Micros time : {5, 15, 25, 75}) add(time, 1);
  end(Kind::restart, 40, 40);
  EXPECT_EQ(add(10, 2), Outcome::duplicate);
  EXPECT_EQ(rounds(10), "1111222122");
}

TEST_F(HoldTimelineTest, AValueOfASealedRoundCountsInTheOpenOnes) {
  hold = 50;
  seal(3);
  EXPECT_EQ(add(10, 2), Outcome::held);
  EXPECT_EQ(add(0, 1), Outcome::closed);
  EXPECT_EQ(rounds(8), "...222..");
  EXPECT_EQ(cells.verdicts, 1);
}

TEST_F(HoldTimelineTest, ASensorThatReportsInEachRoundTakesNoMemory) {
  for (Micros round = 200'000; round-- > 0;) add(round * 10, 1);
  EXPECT_EQ(count(200'000).size(), 200'000);
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, timeline);
  EXPECT_LT(bytes.size(), 64);
}

// Values and bad values come up to 20 rounds late and some twice, while counting, sealing and restarts go on.
TEST_F(HoldTimelineTest, AnyOrderOfArrivalGivesTheCellsOfThePlainRule) {
  constexpr Round lateness = 20;
  constexpr Round last = 120;
  int amendments = 0;
  for (unsigned seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    timeline = {};
    cells = {};
    hold = static_cast<Micros>(1 + random() % 150);
    std::map<Micros, std::uint64_t> truth;
    std::multimap<Round, Micros> arrivals;
    const unsigned gap = 1 + random() % 6;
    // Nothing is overtaken by a bad value or overtakes one, since arrival and not the plain rule decides
    // then.
    Round last_arrival = 0;
    Round last_bad = 0;
    for (Round round = 0; round < last - 2 * lateness; ++round) {
      if (random() % gap != 0) continue;
      const auto time = static_cast<Micros>(round * 10 + random() % 10);
      const bool is_bad = random() % 8 == 0;
      truth[time] = is_bad ? no_reading : random() % 5;
      const Round arrival = std::max(round + random() % lateness, is_bad ? last_arrival : last_bad);
      last_arrival = std::max(last_arrival, arrival);
      if (is_bad) last_bad = arrival;
      arrivals.emplace(arrival, time);
      if (random() % 4 == 0) arrivals.emplace(arrival + random() % lateness, time);
    }
    std::set<Micros> taken;
    for (Round now = 0; now < last; ++now) {
      for (auto [next, stop] = arrivals.equal_range(now); next != stop; ++next) {
        const Micros time = next->second;
        if (truth[time] == no_reading) {
          end(Kind::stamped, time, static_cast<Micros>(now) * 10);
        } else {
          EXPECT_EQ(add(time, truth[time]) == Outcome::held, taken.insert(time).second) << seed;
        }
      }
      count(now);
      if (now > lateness) seal(now - lateness);
      if (random() % 10 == 0) store_and_load();
    }
    Values expected;
    for (Round round = 0; round < last; ++round) {
      const auto later = truth.lower_bound(static_cast<Micros>(round + 1) * 10);
      if (later == truth.begin()) continue;
      const auto [time, steps] = *std::prev(later);
      if (steps != no_reading && static_cast<Micros>(round) * 10 < time + hold) expected[round] = steps;
    }
    EXPECT_EQ(count(last), expected) << seed;
    EXPECT_EQ(cells.verdicts, taken.size()) << seed;
    amendments += cells.amendments;
  }
  EXPECT_GT(amendments, 10'000);
}

}  // namespace
}  // namespace grove
