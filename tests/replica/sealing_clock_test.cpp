#include "nodes/replica/sealing_clock.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

constexpr Micros epoch = 1'800'000'000 * second;
constexpr Micros minute = 60 * second;
constexpr Micros hour = 60 * minute;
constexpr Micros year = 8760 * hour;

class SealingClockTest : public testing::Test {
 protected:
  void restart() { clock = SealingClock({{true, now, clock.time(now)}}, wall, now); }

  void cut_power(Micros length) {
    clock = SealingClock({{false, now, clock.time(now)}}, wall, 0);
    true_time += length;
    now = 0;
  }

  // Returns how far it is then ahead of the true time.
  Micros run(Micros length, Micros error, bool is_synchronized = false) {
    for (const Micros end = now + length; now < end;) {
      now += second;
      true_time += second;
      clock.follow(wall = true_time + error, is_synchronized, now);
    }
    return clock.time(now) - true_time;
  }

  Micros now = 0;
  Micros true_time = epoch;
  Micros wall = epoch;
  SealingClock clock{std::nullopt, epoch, 0};
};

TEST_F(SealingClockTest, NoRestartMakesItBelieveEvenATimeServer) {
  for (int start = 0; start < 5; ++start) {
    restart();
    EXPECT_EQ(run(9 * minute, hour, true), 0);
  }
}

TEST_F(SealingClockTest, AFarClockAfterABootHasADayToBePutRight) {
  cut_power(minute);
  EXPECT_EQ(run(23 * hour, year), -minute);
  cut_power(minute);
  EXPECT_EQ(run(23 * hour, year), -2 * minute);
  EXPECT_EQ(run(second, 0, true), 0);
}

TEST_F(SealingClockTest, ALongPowerCutEndsByItself) {
  cut_power(8 * hour);
  EXPECT_EQ(run(hour, 0), 0);
  cut_power(year);
  EXPECT_EQ(run(25 * hour, 0), 0);
  cut_power(year);
  EXPECT_EQ(run(second, 0, true), 0);
  EXPECT_EQ(run(9 * minute, hour, true), 0);
}

TEST_F(SealingClockTest, TellsWhenMostReplicasWillBelieve) {
  cut_power(8 * hour);
  run(10 * minute, 0);
  const Micros left = clock.doubt_left();
  EXPECT_EQ(run(left - second, 0), -8 * hour);
  EXPECT_EQ(run(second, 0), 0);
  EXPECT_EQ(clock.doubt_left(), 0);
  clock.note_peer(2, true_time - hour, minute, now);
  clock.note_peer(3, true_time - hour, 5 * minute, now);
  EXPECT_EQ(clock.doubt_left(), minute);
}

TEST_F(SealingClockTest, AnUnsetClockErasesNothing) {
  run(2 * hour, -50 * year);
  EXPECT_EQ(run(second, 0), 0);
}

TEST_F(SealingClockTest, OneLeapsWaitDoesNotCountForAnother) {
  run(9 * minute, 5 * minute);
  EXPECT_EQ(run(9 * minute, hour), 0);
}

TEST_F(SealingClockTest, PeersSpeakForAReplicaThatWasOffOrHasLostItsDisk) {
  const auto hear_peers = [&] {
    for (const std::uint32_t peer : {2, 3}) clock.note_peer(peer, true_time, 0, now);
  };
  cut_power(year);
  hear_peers();
  EXPECT_EQ(run(second, 0), 0);
  clock = SealingClock(std::nullopt, true_time + hour, now);
  hear_peers();
  EXPECT_EQ(run(second, hour), 0);
}

}  // namespace
}  // namespace grove
