#include "gateway/admission/hold_keeper.h"

#include <gmock/gmock.h>

#include <random>

#include "campus/two_floors.h"
#include "protocol/source/source_config.h"
#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

constexpr RoundClock calendar{1'800'000'000 * second, second};
constexpr Micros lateness = 30 * second;

std::shared_ptr<const Campus> holding_campus(bool has_extremes = false) {
  Campus campus = parse_campus(two_floors);
  for (Metric& metric : campus.metrics) metric.has_extremes |= has_extremes;
  for (Sensor& sensor : campus.sensors) sensor.hold = 12 * second;
  return std::make_shared<const Campus>(std::move(campus));
}

// One held sensor, a real spool, and a collector that objects to each amendment that does not fit.
class HoldKeeperTest : public ::testing::Test {
 protected:
  HoldKeeperTest() { start(); }

  void start() {
    disk = {};
    results.clear();
    now_s = 0;
    open();
    const std::vector<SensorId> sensors = {0};
    spool->set_terms(
        {0, 1, sensors, source_config(*campus, sensors, 1).sensors_digest, true, false, calendar, {0}});
  }
  void open() {
    spool.emplace(disk, *campus, 2000);
    keeper.emplace(*spool, sealer, report, campus, 1000);
  }
  void write() {
    spool->flush();
    disk.write(spool->begin_write());
    spool->end_write();
  }
  SpooledLease& lease() { return *spool->find(0); }
  Instant now() const { return {now_s * second, calendar.origin_unix + now_s * second}; }

  void offer(Round round, std::uint64_t steps) {
    const Batch::Offer offer{0, {steps}, calendar.origin_unix + static_cast<Micros>(round) * second};
    const HoldKeeper::Taken taken =
        keeper->take(lease(), table.id_of(0), table.sensors()[0].hold, offer, now());
    EXPECT_TRUE(!taken.is_plain && !taken.refusal) << round;
  }
  HoldKeeper::Limits tick() {
    ++now_s;
    const HoldKeeper::Limits limits = keeper->fill(lease(), now_s, false, now());
    LeaseProgress progress = lease().progress();
    progress.passed_below = now_s;
    progress.sealed_below =
        std::max(progress.sealed_below,
                 std::min(limits.unfilled_from, calendar.round_at(sealer.sealable_before(now()))));
    spool->advance(lease(), progress);
    return limits;
  }
  void save(const HeldReading& reading) {
    if (reading.amendment != Amendment::withdrawal) {
      EXPECT_TRUE(results.emplace(reading.round, reading.steps).second) << reading.round;
    } else {
      EXPECT_THAT(results, ::testing::Contains(::testing::Pair(reading.round, reading.steps)));
      results.erase(reading.round);
    }
  }
  // Supplements may overtake rows.
  void deliver(bool rows_too) {
    spool->place(lease());
    LeaseProgress progress = lease().progress();
    for (const HeldReading& reading : lease().supplements()) save(reading);
    progress.answered_supplements += lease().supplements().size();
    if (rows_too) {
      std::vector<HeldReading> passed;
      lease().rows().for_each({0, progress.passed_below},
                              [&](const RowStore::Slice& slice) { append_readings(slice, passed); });
      for (const HeldReading& reading : passed) save(reading);
      progress.answered_below = progress.passed_below;
    }
    spool->advance(lease(), progress);
  }

  Micros now_s = 0;
  std::shared_ptr<const Campus> campus = holding_campus();
  const SensorTable table{*campus, std::array<SensorId, 1>{0}};
  testing::MemorySpoolDisk disk;
  Sealer sealer{lateness};
  VerdictReport report{Reported::all, [](std::string_view) {}};
  std::optional<Spool> spool;
  std::optional<HoldKeeper> keeper;
  std::map<Round, std::uint64_t> results;
};

TEST_F(HoldKeeperTest, ADeathTakesEffectAsItArrivesThoughTheCollectorsAnswersAreSlow) {
  now_s = 5;
  const auto hear = [&](Micros delay) { sealer.note_collector_time(now().unix_time - delay, now()); };
  hear(5 * second);
  hear(0);
  offer(0, 7);
  while (now_s < 8) tick(), deliver(true);
  hear(5 * second);
  keeper->end(lease(), table.id_of(0),
              {0, now().unix_time, 0, Batch::HoldEnd::Kind::unstamped, now().unix_time}, calendar, never,
              now());
  hear(0);
  while (now_s < 14) tick(), deliver(true);
  EXPECT_EQ(results.size(), 8);
}

TEST_F(HoldKeeperTest, ALateReadingGetsItsRoundThoughARestoreHasTakenAwayTheRepeatsThere) {
  for (const bool is_amended : {false, true}) {
    start();
    offer(0, 7);
    while (now_s < 8) tick(), deliver(true);
    offer(4, 9);
    if (is_amended) tick();
    results.erase(results.lower_bound(2), results.end());
    spool->rewind(lease(), {.passed_below = 2, .answered_below = 2});
    EXPECT_THAT(keeper->rewind(lease(), 2), ::testing::IsEmpty());
    write(), open();
    while (now_s < 30) tick(), deliver(true);
    EXPECT_EQ(results[4], 9) << is_amended;
    EXPECT_EQ(results[5], 9) << is_amended;
  }
}

TEST_F(HoldKeeperTest, HeldValuesGetHalfOfWhatIsAnsweredThoughSendersLeaveNoRoomFree) {
  const std::vector<SensorId> sensors = {0, 1};
  spool->close(0);
  spool->set_terms(
      {0, 2, sensors, source_config(*campus, sensors, 2).sensors_digest, true, false, calendar, {0, 0}});
  for (Round round = 0; round < 600; ++round) spool->add(lease(), {round, 1, 5});
  for (Round round = 0; round < 20; ++round) offer(round, 7);
  now_s = 600;
  const auto added_after = [&](std::size_t answers) {
    keeper->note_answered(lease(), answers);
    const std::size_t before = lease().reading_count();
    for (int turn = 0; turn < 3; ++turn) keeper->fill(lease(), now_s, false, now());
    return lease().reading_count() - before;
  };
  EXPECT_EQ(added_after(0), 0);
  EXPECT_EQ(added_after(10), 6);
  EXPECT_EQ(added_after(2), 0);
  added_after(100);
  EXPECT_EQ(lease().waiting_reports(), 0);
}

TEST_F(HoldKeeperTest, ARowIsPassedIfAReportWaitsToAmendIt) {
  offer(0, 5);
  now_s = 4;
  keeper->fill(lease(), 4, false, now());
  offer(2, 7);
  EXPECT_EQ(keeper->fill(lease(), 4, false, now()).pass_below, 3);
}

TEST_F(HoldKeeperTest, TheRepeatsOfABackupCanBeAmendedAndGetTheAmendmentsThatWereLost) {
  offer(0, 7);
  while (now_s < 10) tick(), deliver(true);
  const auto backup = results;
  const LeaseProgress collector{.passed_below = 10,
                                .answered_below = lease().progress().answered_below,
                                .answered_supplements = lease().progress().answered_supplements};
  offer(6, 9);
  while (now_s < 14) tick(), deliver(true);
  results = backup;
  const std::optional<UndoneCells> undone = lease().undone_cells(collector);
  ASSERT_TRUE(undone);
  EXPECT_THAT(spool->rewind(lease(), collector, undone), ::testing::IsEmpty());
  EXPECT_THAT(keeper->rewind(lease(), 10, undone), ::testing::IsEmpty());
  write(), open();
  offer(3, 8);
  while (now_s < 25) tick(), deliver(true);
  for (Round round = 0; round < 10; ++round)
    EXPECT_EQ(results[round], round < 3 ? 7 : round < 6 ? 8 : 9) << round;
}

TEST_F(HoldKeeperTest, ABackupMayHaveRepeatsPastTheFirstRowThatItLacks) {
  offer(0, 7);
  while (now_s < 10) tick(), deliver(true);
  results.erase(results.find(4), results.find(6));
  results.erase(results.find(8), results.end());
  const LeaseProgress collector{.passed_below = 8, .answered_below = 4};
  const std::optional<UndoneCells> undone = lease().undone_cells(collector, RoundSet({6, 8}));
  ASSERT_TRUE(undone);
  spool->rewind(lease(), collector, undone);
  keeper->rewind(lease(), 8, undone);
  write(), open();
  offer(3, 8);
  while (now_s < 25) tick(), deliver(true);
  for (Round round = 3; round < 10; ++round) EXPECT_EQ(results[round], 8) << round;
}

TEST_F(HoldKeeperTest, RepeatsThatTheCollectorCannotConfirmAreSentAgainOnceAndStayAmendable) {
  const std::shared_ptr<const Campus> first_campus = std::exchange(campus, holding_campus(true));
  start();
  offer(0, 7);
  while (now_s < 10) tick(), deliver(true);
  const auto before = results;
  keeper->restate_before(lease(), 3);
  using enum Amendment;
  EXPECT_THAT(lease().supplements(), ::testing::ElementsAre(HeldReading{1, 0, 7, true, withdrawal},
                                                            HeldReading{2, 0, 7, true, withdrawal},
                                                            HeldReading{1, 0, 7, true, provisional},
                                                            HeldReading{2, 0, 7, true, provisional}));
  deliver(true);
  keeper->restate_before(lease(), 3);
  EXPECT_THAT(lease().supplements(), ::testing::IsEmpty());
  EXPECT_EQ(results, before);
  offer(2, 9);
  while (now_s < 14) tick(), deliver(true);
  EXPECT_EQ(results[2], 9);
}

TEST_F(HoldKeeperTest, ALeaseWithoutAnHeirStaysForAReportWhoseOwnCellIsFilled) {
  spool->add(lease(), {0, 0, 3});
  offer(0, 7);
  LeaseTerms terms = lease().terms();
  terms.leaving = true;
  terms.leaves_at = 1;
  spool->set_terms(terms);
  while (now_s < 5 && !HoldKeeper::lets_go(lease())) tick(), deliver(true);
  EXPECT_THAT(HoldKeeper::unanswered(lease()), ::testing::IsEmpty());
  EXPECT_EQ(results, (std::map<Round, std::uint64_t>{{0, 3}, {1, 7}}));
}

TEST_F(HoldKeeperTest, ALostLeasesValueDoesNotReplaceANewerOneFromAfterTheRestore) {
  offer(0, 7);
  const HoldBequest lost = HoldKeeper::bequest(lease());
  offer(2, 8);
  while (now_s < 8) tick(), deliver(true);
  keeper->inherit_lost(lease(), lost, true);
  offer(5, 9);
  while (now_s < 30) tick(), deliver(true);
  EXPECT_EQ(results[4], 8);
  EXPECT_EQ(results[5], 9);
}

TEST_F(HoldKeeperTest, LateReadingsEndUpInTheirOwnRoundsThroughRestarts) {
  for (unsigned seed = 0; seed < 200 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    start();
    std::multimap<Micros, Round> arrivals;
    std::map<Round, std::uint64_t> expected;
    for (Round round = 0; round < 100; round += 1 + random() % 16) {
      arrivals.emplace(round + random() % 29, round);
      for (Round held = round; held < round + 12; ++held) expected[held] = round;
    }
    while (now_s < 200) {
      for (auto [next, end] = arrivals.equal_range(now_s); next != end; ++next)
        offer(next->second, next->second);
      tick();
      deliver(random() % 3 == 0);
      if (random() % 2 == 0) continue;
      write();
      const std::size_t load = spool->reading_count();
      if (random() % 3 == 0) open();
      EXPECT_EQ(spool->reading_count(), load);
    }
    deliver(true);
    EXPECT_EQ(results, expected) << seed;
    EXPECT_EQ(spool->reading_count(), 0);
  }
}

TEST_F(HoldKeeperTest, HeldValuesInASpoolOfFormat2GoOn) {
  const SegmentId segment = 0;
  const SensorId sensor = 0;
  Bytes record;
  log_change(record, Change::terms, lease().terms());
  for (const Round round : {0, 5})
    log_change(record, Change::report, segment, sensor,
               HeldValue::report({round, 0}, round, 12 * second, second));
  log_change(record, Change::holds_taken, segment, Round{3});
  log_change(record, Change::end_hold, segment, sensor, HeldValue::Moment{7, 0});
  disk.records = {record};
  disk.format = 2;
  open();
  EXPECT_EQ(spool->reading_count(), 1);
  write();
  open();
  for (now_s = 3; now_s < 20; deliver(true)) tick();
  EXPECT_EQ(results, (std::map<Round, std::uint64_t>{{3, 0}, {4, 0}, {5, 5}, {6, 5}}));
}

TEST_F(HoldKeeperTest, ABequestOfTheLastReleaseIsRead) {
  HeldValue value;
  value.add(HeldValue::report({0, 0}, 7, 2 * second, second));
  Bytes note = {1, 0};
  ByteWriter out(note);
  encode(out, value);
  ByteReader in(note);
  keeper->inherit(lease(), decoded<HoldBequest>(in));
  for (; now_s < 5; deliver(true)) tick();
  EXPECT_EQ(results, (std::map<Round, std::uint64_t>{{0, 7}, {1, 7}}));
}

TEST_F(HoldKeeperTest, ABirthIsHeldThoughItsClockWentBack) {
  for (; now_s < 4; deliver(true)) {
    offer(now_s, 1);
    tick();
  }
  Batch birth(table, now().unix_time);
  birth.restart_hold(0);
  keeper->end(lease(), 0, birth.hold_ends.at(0), calendar, never, now());
  keeper->take(lease(), table.id_of(0), table.sensors()[0].hold, {0, {2}, calendar.origin_unix + second},
               now());
  for (; now_s < 6; deliver(true)) tick();
  EXPECT_EQ(results, (std::map<Round, std::uint64_t>{{0, 1}, {1, 1}, {2, 1}, {3, 1}, {4, 2}, {5, 2}}));
}

TEST_F(HoldKeeperTest, ARoundWithARepeatIsNotSealedForBeingFull) {
  for (Round round = 0; round < 3; ++round) {
    offer(round, 1);
    EXPECT_EQ(tick().amendable_from, no_round);
  }
  EXPECT_EQ(tick().amendable_from, 3);
}

TEST_F(HoldKeeperTest, RepeatsWaitForASenderThatIsAlwaysLateAndOnlyWhileItIs) {
  int amendments = 0;
  const auto run = [&](Micros seconds, Micros flush_gap) {
    amendments = 0;
    for (const Micros end = now_s + seconds; now_s < end; deliver(true)) {
      for (Micros age = flush_gap; now_s > 0 && now_s % flush_gap == 0 && age-- > 0;)
        offer(now_s - age, now_s - age);
      tick();
      amendments += static_cast<int>(
          std::ranges::count(lease().supplements(), Amendment::withdrawal, &HeldReading::amendment));
    }
  };
  run(31, 10);
  EXPECT_GT(amendments, 0);
  run(100, 10);
  EXPECT_EQ(amendments, 0);
  run(60, 1);
  for (int step = 0; step < 3; ++step) tick();
  deliver(true);
  EXPECT_EQ(results.rbegin()->first, now_s - 1);
}

}  // namespace
}  // namespace grove::gateway
