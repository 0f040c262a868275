#include "gateway/admission/hold_keeper.h"

#include <gmock/gmock.h>

#include <random>

#include "campus/two_floors.h"
#include "model/moments/supplement.h"

namespace grove::gateway {
namespace {

using Values = std::map<Round, std::uint64_t>;
using EndKind = Batch::HoldEnd::Kind;

constexpr RoundClock calendar{1'800'000'000 * second, second};
constexpr Round hold_rounds = 12;

// One held sensor, a real spool, and a collector that objects to any change of a sealed round.
class HoldKeeperTest : public ::testing::Test {
 protected:
  HoldKeeperTest() { start(); }

  void start(Micros lateness = 30 * second) {
    journal.clear();
    readings = repeats = {};
    saved.clear();
    heard = {};
    now_s = verdicts = repeats_sent = 0;
    sealer.emplace(lateness);
    spool.emplace();
    spool->set_campus(campus);
    report.set_campus(campus);
    spool->set_collector({1, calendar});
    LeaseTerms terms{0, {.token = 1}};
    terms.lease.seats.append(0, {{0, no_round}});
    spool->set_terms(terms);
    keeper.emplace(*spool, *sealer, report);
  }
  void write() {
    journal.push_back(spool->begin_write().changes);
    spool->end_write();
  }
  void take_over() {
    write();
    spool.emplace();
    for (const Bytes& changes : journal) spool->replay(changes);
    CargoReader reader = spool->cargo_reader();
    for (const Bytes& changes : journal) reader.read(changes);
    spool->take_cargo(std::move(reader));
    keeper.emplace(*spool, *sealer, report);
  }
  SpooledLease& lease() { return *spool->find(1); }
  Instant now() const { return {static_cast<Micros>(now_s) * second, calendar.start_of(now_s)}; }

  void offer(Round round, std::uint64_t steps, Micros offset = 0) {
    const HoldKeeper::Taken taken =
        keeper->take(0, hold_rounds * second, {0, {steps}, calendar.start_of(round) + offset}, now(), 0);
    EXPECT_TRUE(!taken.is_plain && !taken.refusal) << round;
  }
  void end(EndKind kind, Round stamp, Micros offset = 0) {
    keeper->end(0, {0, calendar.start_of(stamp) + offset, 0, kind, now().unix_time}, never, now(), 0);
  }
  void tick() {
    ++now_s;
    keeper->tend(now());
    spool->place(lease());
    LeaseProgress progress = lease().progress();
    progress.passed_below = now_s;
    progress.repeated_below = std::max(progress.repeated_below, std::min(now_s, lease().repeats_end()));
    progress.sealed_below =
        std::max(progress.sealed_below, calendar.round_at(sealer->sealable_before(now())));
    spool->advance(lease(), progress);
    keeper->settle(lease(), progress.sealed_below);
    write();
  }
  void run_until(Round end) {
    while (now_s < end) tick(), deliver_rows(), deliver_supplements();
  }

  void save(Round round, std::uint64_t steps) {
    EXPECT_TRUE(readings.emplace(round, steps).second) << round;
    saved.insert(steps);
  }
  void deliver_rows() {
    LeaseProgress progress = lease().progress();
    lease().rows().for_each({0, progress.passed_below}, [&](const RowStore::Slice& slice) {
      slice.for_each([&](Round row, std::uint32_t, std::uint64_t steps) {
        save(row - slice.strip.shift, steps), ++verdicts;
      });
    });
    progress.answered.row = progress.passed_below;
    spool->advance(lease(), progress);
  }
  void deliver_supplements() {
    for (const Addition& each : lease().additions()) {
      ++(each.has_verdict() ? verdicts : repeats_sent);
      if (each.is_reading()) save(each.rounds.first, each.steps);
      if (each.kind == Addition::Kind::receipt) saved.insert(each.steps);
      if (each.has_verdict()) continue;
      EXPECT_GE(each.rounds.first, heard.sealed_below);
      for (Round round = each.rounds.first; round < each.rounds.end; ++round) repeats[round] = each.steps;
    }
    heard = lease().progress();
    heard.answered.addition += lease().additions().size();
    spool->advance(lease(), heard);
  }
  // What a reader sees, and what would stand if the gateway were retired now.
  Values results() const {
    Values all = readings;
    for (const auto& [round, steps] : repeats) {
      if (steps == no_reading || round >= heard.repeated_below) continue;
      EXPECT_TRUE(all.emplace(round, steps).second) << "round " << round << " counts the sensor twice";
    }
    return all;
  }

  std::shared_ptr<const Campus> campus = std::make_shared<const Campus>(parse_campus(two_floors));
  VerdictReport report{Reported::none, [](std::string_view) {}};
  Round now_s = 0;
  std::vector<Bytes> journal;
  std::optional<Sealer> sealer;
  std::optional<Spool> spool;
  std::optional<HoldKeeper> keeper;
  Values readings;
  Values repeats;
  std::multiset<std::uint64_t> saved;  // The values that have had that verdict.
  LeaseProgress heard;
  std::size_t verdicts = 0;
  std::size_t repeats_sent = 0;
};

TEST_F(HoldKeeperTest, ADeathTakesEffectAsItArrivesThoughTheCollectorsAnswersAreSlow) {
  now_s = 5;
  const auto hear = [&](Micros delay) { sealer->note_collector_time(now().unix_time - delay, now()); };
  hear(5 * second);
  hear(0);
  offer(0, 7);
  run_until(8);
  hear(5 * second);
  end(EndKind::unstamped, now_s);
  hear(0);
  run_until(14);
  EXPECT_EQ(results().size(), 8);
}

TEST_F(HoldKeeperTest, AReportWhoseOwnCellIsFilledIsSavedInTheNextRound) {
  spool->add(spool->seats_of(0).back(), 0, 3);
  spool->hold(0, HeldSensor::Begun{0});
  offer(0, 7);
  run_until(2);
  EXPECT_EQ(results(), (Values{{0, 3}, {1, 7}}));
  run_until(30);
  EXPECT_THAT(saved, ::testing::ElementsAre(3)) << "a late value may still take that round";
  run_until(33);
  EXPECT_THAT(saved, ::testing::ElementsAre(3, 7));
}

TEST_F(HoldKeeperTest, ASensorWithTwoValuesInEachRoundTravelsInRowsAndTakesNoMemory) {
  for (; now_s < 100; run_until(now_s + 1)) offer(now_s, 2 * now_s), offer(now_s, 2 * now_s + 1, 5);
  EXPECT_LE(repeats_sent, 3);
  EXPECT_EQ(results().at(98), 196);
  Bytes stored;
  ByteWriter out(stored);
  encode(out, *keeper->timeline_of(0));
  EXPECT_LT(stored.size(), 100);
}

TEST_F(HoldKeeperTest, AGivenUpLeaseListsNoValueThatTheLogMayShowAsARepeat) {
  for (const bool has_uplink : {true, false}) {
    start();
    const std::uint64_t unknown = report.counts().by_verdict[static_cast<std::size_t>(Verdict::expired)];
    offer(0, 1);
    offer(0, 2, 5);
    while (now_s < 4) has_uplink ? run_until(4) : tick();
    keeper->give_up(lease());
    const auto is_listed = [](const Addition& each) { return each.has_verdict() && each.steps == 2; };
    EXPECT_EQ(std::ranges::count_if(lease().additions(), is_listed), has_uplink ? 0 : 1);
    EXPECT_EQ(report.counts().by_verdict[static_cast<std::size_t>(Verdict::expired)] - unknown,
              has_uplink ? 1 : 0);
  }
}

TEST_F(HoldKeeperTest, NoRowOvertakesTheWithdrawalOfARepeatThatAReceiptHasShown) {
  offer(0, 7);
  run_until(2);
  const auto tend = [&] { keeper->tend(now()), spool->place(lease()); };
  now_s = 7;
  offer(5, 8);
  tend();
  deliver_supplements();
  heard.repeated_below = lease().receipts_end();
  ASSERT_EQ(results().at(4), 7);
  end(EndKind::past, 3);
  tend();
  offer(4, 9);
  tend();
  for (int ticks = 0; ticks < 8; ++ticks) tick();
  deliver_rows();
  EXPECT_EQ(results().at(4), 7);
  deliver_supplements();
  EXPECT_EQ(results().at(4), 9);
}

TEST_F(HoldKeeperTest, ABirthIsHeldThoughItsClockWentBack) {
  while (now_s < 4) offer(now_s, 1), run_until(now_s + 1);
  end(EndKind::restart, now_s);
  keeper->take(0, hold_rounds * second, {0, {2}, calendar.start_of(1)}, now(), 0);
  run_until(6);
  EXPECT_EQ(results(), (Values{{0, 1}, {1, 1}, {2, 1}, {3, 1}, {4, 2}, {5, 2}}));
}

TEST_F(HoldKeeperTest, ASensorThatReportsInEachRoundTravelsInRowsAndIsRepeatedAsSoonAsItStops) {
  while (now_s < 100) offer(now_s, now_s), run_until(now_s + 1);
  EXPECT_LE(repeats_sent, 3);
  EXPECT_EQ(lease().first_empty_round(80, 0), 100);
  run_until(101);
  EXPECT_EQ(results().at(100), 99);
  EXPECT_EQ(lease().first_empty_round(80, 0), 100) << "a round with a repeat is not sealed for being full";
}

TEST_F(HoldKeeperTest, RepeatsWaitForASenderThatIsAlwaysLateAndOnlyWhileItIs) {
  const auto run = [&](Round seconds, Round flush_gap) {
    repeats_sent = 0;
    for (const Round end = now_s + seconds; now_s < end; run_until(now_s + 1)) {
      for (Round age = flush_gap; now_s > 0 && now_s % flush_gap == 0 && age-- > 0;)
        offer(now_s - age, now_s - age);
    }
  };
  run(31, 10);
  EXPECT_GT(repeats_sent, 0);
  run(100, 10);
  EXPECT_EQ(repeats_sent, 0);
  run(60, 1);
  run_until(now_s + 3);
  EXPECT_EQ(results().rbegin()->first, now_s - 1);
}

TEST_F(HoldKeeperTest, ARebirthTakesBackNoRepeatOfTheBirthBefore) {
  for (const Round born : {1, 4, 10}) {
    run_until(born);
    end(EndKind::stamped, born);
    end(EndKind::restart, born);
    offer(born, 7);
  }
  run_until(12);
  take_over();
  run_until(16);
  for (Round round = 1; round < 14; ++round) EXPECT_TRUE(results().contains(round)) << round;
}

TEST_F(HoldKeeperTest, ASubscribedValueEndsAtAnAbsenceOrTenSecondsAfterItsPoll) {
  Campus polled = *campus;
  polled.sensors[0].own_tags = polled.tag_sets.size();
  polled.tag_sets.push_back({{"bacnet_cov", "yes"}, {"bacnet_host", "10.0.0.1"}, {"bacnet_object", "AI:0"}});
  campus = std::make_shared<const Campus>(polled);
  for (const Round stopped : {3, 20}) {
    start(100 * second);
    keeper->take(0, 180 * second, {0, {7}, calendar.start_of(0)}, now(), 0);
    run_until(stopped);
    now_s += 30;
    sealer->await_senders(now());
    take_over();
    run_until(90);
    EXPECT_EQ(results().size(), std::max<Round>(stopped, 10));
  }
}

TEST_F(HoldKeeperTest, WithALongLatenessTheOldestRepeatsStand) {
  start(100'000 * second);
  while (now_s < 3 * max_open_repeats) {
    offer(now_s, now_s % 1000);
    run_until(now_s + 2);
    ASSERT_LT(lease().repeats_of(0).size(), max_open_repeats * 3 / 4);
  }
  EXPECT_TRUE(lease().is_filled(1, 0));
  EXPECT_EQ(results().size(), now_s);
}

// Each value is unlike all others, so the results show which ones count.
TEST_F(HoldKeeperTest, ValuesInOrderGiveTheSameRoundsAtAnyDelayAndOnlyThoseThatCountAreSaved) {
  struct Sent {
    Round round;
    Micros offset;
    std::uint64_t steps;
    Round arrival;
  };
  const auto refusals = [&] {
    return report.counts().by_verdict[static_cast<std::size_t>(Verdict::duplicate)];
  };
  for (unsigned seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    start();
    const std::uint64_t refused_before = refusals();
    const Micros gap = std::array{300 * millisecond, 2 * second, 20 * second}[seed % 3];
    const Round delay = 1 + random() % 29;
    std::vector<Sent> sent;
    for (Micros time = 0; time < 60 * second; time += 1 + static_cast<Micros>(random() % gap)) {
      const Round round = time / second;
      const Round arrival = std::max(round + random() % delay, sent.empty() ? 0 : sent.back().arrival);
      sent.push_back({round, time % second, random() % 8 == 0 ? no_reading : sent.size(), arrival});
    }
    for (auto next = sent.begin(); now_s < 130;) {
      for (; next != sent.end() && next->arrival == now_s; ++next) {
        next->steps == no_reading ? end(EndKind::stamped, next->round, next->offset)
                                  : offer(next->round, next->steps, next->offset);
        if (random() % 2 == 0) keeper->tend(now());
      }
      tick();
      if (random() % 2 == 0) deliver_rows();
      if (random() % 4 == 0) deliver_supplements();
      if (random() % 30 == 0) take_over();
    }
    run_until(140);

    Values expected;
    std::set<std::uint64_t> counted;
    for (Round round = 0; round < 100; ++round) {
      std::uint64_t steps = no_reading;
      for (const Sent& each : sent) {
        if (each.round > round) break;
        const bool is_fresh =
            calendar.start_of(each.round + hold_rounds) + each.offset > calendar.start_of(round);
        steps = is_fresh ? each.steps : no_reading;
        if (each.round == round && steps != no_reading) break;
      }
      if (steps != no_reading) counted.insert(expected[round] = steps);
    }
    EXPECT_EQ(results(), expected);
    EXPECT_THAT(saved, ::testing::ElementsAreArray(counted));
    const auto bad = std::ranges::count(sent, no_reading, &Sent::steps);
    EXPECT_EQ(refusals() - refused_before, sent.size() - bad - counted.size());
  }
}

// Values and bad values come up to the lateness late. Rows and supplements overtake each other.
TEST_F(HoldKeeperTest, AnyOrderOfArrivalGivesTheResultsOfThePlainRuleThroughTakeovers) {
  for (unsigned seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    start();
    Values sent;
    std::multimap<Round, Round> arrivals;
    const Round gap = 1 + random() % 16;
    const Round delay = 1 + random() % 29;
    // Nothing overtakes a bad value or is overtaken by one, since arrival and not the plain rule decides
    // then.
    for (Round round = 0, last_arrival = 0, last_bad = 0; round < 100; round += 1 + random() % gap) {
      const bool is_bad = random() % 8 == 0;
      const Round arrival = std::max(round + random() % delay, is_bad ? last_arrival : last_bad);
      if (is_bad) last_bad = arrival;
      last_arrival = std::max(last_arrival, arrival);
      sent[round] = is_bad ? no_reading : random() % 4;
      arrivals.emplace(arrival, round);
    }
    while (now_s < 130) {
      for (auto [next, stop] = arrivals.equal_range(now_s); next != stop; ++next) {
        const Round round = next->second;
        sent[round] == no_reading ? end(EndKind::stamped, round) : offer(round, sent[round]);
      }
      tick();
      if (random() % 2 == 0) deliver_rows();
      if (random() % 4 == 0) deliver_supplements();
      results();
      if (random() % 30 == 0) take_over();
    }
    run_until(200);
    Values expected;
    for (const auto& [own, steps] : sent) {
      for (Round round = own; round < own + hold_rounds; ++round) expected[round] = steps;
    }
    const auto is_bad = [](const auto& each) { return each.second == no_reading; };
    std::erase_if(expected, is_bad);
    std::erase_if(sent, is_bad);
    EXPECT_EQ(results(), expected);
    EXPECT_EQ(verdicts, sent.size());
    EXPECT_EQ(spool->reading_count(), 0);
  }
}

}  // namespace
}  // namespace grove::gateway
