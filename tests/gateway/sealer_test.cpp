#include "gateway/admission/sealer.h"

#include <gtest/gtest.h>

#include "model/moments/settling_time.h"

namespace grove::gateway {
namespace {

constexpr Micros epoch = 1'800'000'000 * second;
constexpr Micros hour = 3600 * second;
constexpr Micros lateness = 300 * second;

Instant at(Micros steady, Micros clock_error = 0) { return {steady, epoch + steady + clock_error}; }

class SealerTest : public testing::Test {
 protected:
  SealerTest() { sealer.note_collector_time(epoch, at(0)); }

  // Both wall clocks are off by `error` for a while, and readings come that are off by `sender_error`.
  void run(Micros length, Micros error, std::optional<Micros> sender_error = std::nullopt) {
    for (const Micros end = clock.steady + length; clock.steady < end;) {
      clock = at(clock.steady + second, error);
      sealer.note_collector_time(clock.unix_time, clock);
      if (sender_error) sealer.note_oldest_taken(epoch + clock.steady + *sender_error, clock);
    }
  }

  Micros seal_error() const { return sealer.sealable_before(clock) + lateness - epoch - clock.steady; }

  Instant clock = at(0);
  Sealer sealer{lateness};
};

TEST_F(SealerTest, RoundsGoOutAsTheyEndAndTheSealTrails) {
  EXPECT_EQ(sealer.ended_before(at(1234)), epoch + 1234);
  EXPECT_EQ(sealer.empty_before(at(1234)), epoch - Sealer::flush_patience);
  EXPECT_EQ(sealer.sealable_before(at(1234)), epoch - lateness);
}

TEST_F(SealerTest, TellsHowLongItWillDoubtALeap) {
  run(100 * second, 8 * hour);
  const ClockDoubt doubt = sealer.doubt(clock);
  EXPECT_EQ(doubt.leap, 8 * hour);
  run(doubt.wait_left - second, 8 * hour);
  EXPECT_EQ(seal_error(), 0);
  run(second, 8 * hour);
  EXPECT_EQ(seal_error(), 8 * hour);
  EXPECT_FALSE(sealer.doubt(clock).is_worth_telling());
}

TEST_F(SealerTest, ABacklogThatComesNewestFirstIsAwaited) {
  for (Micros step = 0; step < 30; ++step) {
    sealer.note_overdue(1, epoch - lateness - step * second, at(step * second));
    ASSERT_TRUE(sealer.awaits_backlog(at((step + 1) * second))) << step;
  }
  sealer.note_overdue(1, epoch - lateness - 29 * second, at(40 * second));
  EXPECT_FALSE(sealer.awaits_backlog(at(40 * second)));
}

TEST_F(SealerTest, TrueTimesAreTakenWhileBothClocksHaveLeaptBack) {
  run(60 * second, -200 * second);
  EXPECT_EQ(sealer.latest_present(clock), epoch + clock.steady);
  EXPECT_LE(sealer.ended_before(clock), clock.unix_time + second);
}

TEST_F(SealerTest, AWrongClockOfTheGatewaySealsAndSendsNothingEarly) {
  EXPECT_EQ(sealer.sealable_before(at(0, hour)), epoch - lateness);
  EXPECT_EQ(sealer.ended_before(at(0, hour)), epoch);
  EXPECT_EQ(sealer.ended_before(at(0, second / 2)), epoch + second / 2) << "the collector's time may be old";
  EXPECT_EQ(sealer.present(at(0, hour)), epoch);
  EXPECT_EQ(sealer.sealable_before(at(0, -hour)), epoch - hour - lateness);
  EXPECT_EQ(sealer.ended_before(at(0, -hour)), epoch);
}

TEST_F(SealerTest, NoWrongClockOfTheGatewayOrOfThePastPutsOffAnArrival) {
  EXPECT_EQ(sealer.latest_arrival(at(0, hour)), epoch);
  sealer.note_collector_time(epoch + hour, at(0, hour));
  sealer.note_collector_time(epoch, at(0, hour));
  EXPECT_EQ(sealer.latest_arrival(at(0, hour)), epoch);
}

TEST_F(SealerTest, AWrongClockOfANewLeaderSealsNothingEarlyAndLocksNothingOut) {
  for (const Micros error : {-hour, hour, -hour, Micros{0}}) {
    sealer.note_collector_time(epoch + error, at(0));
    EXPECT_EQ(sealer.sealable_before(at(0)), epoch - lateness);
    EXPECT_GE(sealer.present(at(0)), epoch);
  }
}

TEST_F(SealerTest, ACollectorThatLeapsAheadAloneSendsNothingEarly) {
  sealer.note_collector_time(epoch + hour, at(0));
  EXPECT_LE(sealer.ended_before(at(0)), epoch + second);
}

TEST_F(SealerTest, ClocksThatLeapTogetherAndReturnSealNothingEarly) {
  for (const Micros error : {hour, -hour, hour, hour}) {
    run(max_settling_time - second, error);
    EXPECT_LE(seal_error(), 0);
    EXPECT_LE(sealer.empty_before(clock), epoch + clock.steady);
    EXPECT_LE(sealer.repeatable_before(clock), epoch + clock.steady + second);
    run(second, 0);
    EXPECT_EQ(seal_error(), 0);
  }
}

TEST_F(SealerTest, ALeapWaitsForAsLongAsReadingsKeepTheOldTime) {
  run(3 * hour, hour, 0);
  EXPECT_EQ(seal_error(), 0);
  run(max_settling_time, hour, hour);
  EXPECT_EQ(seal_error(), hour);
}

TEST_F(SealerTest, ALastingLeapIsSentAtOnceAndSealedInTheEndDespiteASlowDevice) {
  run(second, hour);
  EXPECT_EQ(sealer.present(clock), clock.unix_time);
  EXPECT_EQ(sealer.ended_before(clock), clock.unix_time);
  run(max_settling_time, hour, hour / 2);
  EXPECT_EQ(seal_error(), hour);
}

TEST_F(SealerTest, AFarLeapWaitsForADayUnlessATimeServerVouches) {
  constexpr Micros month = 720 * hour;
  run(23 * hour, month);
  EXPECT_EQ(seal_error(), 0);
  run(2 * hour, month);
  EXPECT_EQ(seal_error(), month);
  run(max_settling_time + second, 2 * month);
  clock.is_synchronized = true;
  sealer.note_collector_time(clock.unix_time, clock);
  EXPECT_EQ(seal_error(), 2 * month);
}

TEST_F(SealerTest, ASmallLeapSettlesSoonAndTakesNoLargerOneWithIt) {
  run(20 * second, 2 * second, 0);
  EXPECT_EQ(seal_error(), 0);
  run(22 * second, hour);
  EXPECT_EQ(seal_error(), 2 * second);
}

TEST_F(SealerTest, ForgetsAWrongTimeOnceBothClocksAreBack) {
  for (const Micros length : {22 * second, hour}) {
    run(length, hour);
    run(length, 0);
    EXPECT_EQ(sealer.present(at(clock.steady, hour)), clock.unix_time);
  }
}

TEST_F(SealerTest, AfterAStartUnderClocksThatAreAheadItGoesOnFromTheLastService) {
  sealer = Sealer(lateness);
  sealer.resume(epoch - 5 * second, at(0, hour));
  run(3 * hour, hour, 0);
  EXPECT_EQ(seal_error(), -5 * second);
  run(second, 0);
  EXPECT_EQ(seal_error(), 0);
}

TEST_F(SealerTest, AClockThatWasAheadIsNotBelievedAfterARestartUntilItIsPutRight) {
  sealer.note_collector_time(epoch, at(0, hour));
  const Micros lead = sealer.follow_clock_lead(0, at(0, hour));
  EXPECT_EQ(lead, hour);

  sealer = Sealer(lateness);
  sealer.resume(epoch, at(5 * second, hour));
  EXPECT_EQ(sealer.follow_clock_lead(lead, at(5 * second, hour)), hour);
  EXPECT_EQ(sealer.present(at(5 * second, hour)), epoch + 5 * second);
  EXPECT_EQ(sealer.present(at(9 * second, 0)), epoch + 9 * second);

  sealer.note_collector_time(epoch + 10 * second, at(10 * second, 0));
  EXPECT_EQ(sealer.follow_clock_lead(lead, at(10 * second, 0)), 0);
}

TEST_F(SealerTest, AClockThatWasBehindTakesTrueTimesAfterARestartButSendsNothingEarly) {
  for (const Micros lag : {hour, 100'000 * hour}) {
    sealer = Sealer(lateness);
    sealer.note_collector_time(epoch, at(0, -lag));
    const Micros lead = sealer.follow_clock_lead(0, at(0, -lag));

    sealer = Sealer(lateness);
    sealer.resume(epoch, at(5 * second, -lag));
    sealer.follow_clock_lead(lead, at(5 * second, -lag));
    EXPECT_EQ(sealer.latest_present(at(5 * second, -lag)), epoch + 5 * second);
    EXPECT_EQ(sealer.ended_before(at(9 * second, 0)), epoch + 9 * second);
    EXPECT_LE(sealer.latest_present(at(9 * second, 0)), epoch + 9 * second + hour);

    sealer.note_collector_time(epoch + 10 * second, at(10 * second, -lag));
    EXPECT_EQ(sealer.latest_present(at(10 * second, -lag)), epoch + 10 * second);
  }
}

TEST_F(SealerTest, ALongAbsenceIsBelievedOnceASenderConfirmsItOrNoneObjects) {
  for (const bool is_confirmed : {false, true}) {
    sealer = Sealer(lateness);
    sealer.note_collector_time(clock.unix_time, clock);
    sealer.resume(clock.unix_time - hour, clock);
    run(lateness - second, 0);
    EXPECT_EQ(seal_error(), -hour);
    is_confirmed ? sealer.note_newest_stamp(clock.unix_time, clock) : run(second, 0);
    EXPECT_EQ(seal_error(), 0);
  }
}

TEST_F(SealerTest, WaitsForABacklogThatGainsButNotForASlowClock) {
  sealer.await_senders(at(0));
  Micros now = 0;
  for (; now < 60 * second; now += second) {
    sealer.note_taken(epoch - hour + 10 * now, at(now));
    ASSERT_EQ(sealer.sealable_before(at(now)), 0) << now;
  }
  bool has_sealed = false;
  for (; now < 70 * second; now += second) {
    sealer.note_taken(epoch - hour / 2 + now, at(now));
    has_sealed |= sealer.sealable_before(at(now)) > 0;
  }
  EXPECT_TRUE(has_sealed);
}

TEST_F(SealerTest, WaitsForAnAbsentBrokerButNotForEver) {
  for (const Micros now : {Micros{0}, hour - second, hour}) {
    sealer.note_broker(true, hour, at(now));
    EXPECT_EQ(sealer.sealable_before(at(now)) == 0, now < hour);
  }
}

}  // namespace
}  // namespace grove::gateway
