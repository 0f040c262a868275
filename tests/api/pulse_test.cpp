#include "nodes/api/pulse.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

constexpr Micros now = 100'000 * second;
constexpr Micros minute = 60 * second;

// A sensor that was last saved this long ago, and reports once in a period.
Pulse sensor(Micros ago, Micros period, Micros hold = 0) {
  const Micros patience = std::max(3 * (hold == 0 ? period : second), 12 * second);
  Pulse pulse;
  pulse.add({.heard_at = now - ago}, hold, patience, ago > patience);
  return pulse;
}

bool has_stopped(std::initializer_list<Pulse> sensors) {
  Pulse place;
  for (const Pulse& one : sensors) place += one;
  return place.has_stopped();
}

TEST(Pulse, AMeterThatIsRepeatedOrNotYetDueHidesNoStoppedPlace) {
  const Pulse dead = sensor(minute, second);
  EXPECT_TRUE(has_stopped({dead, dead, sensor(0, 15 * minute, 45 * minute)}));
  EXPECT_TRUE(has_stopped({dead, dead, sensor(9 * minute, 15 * minute)}));
  EXPECT_TRUE(has_stopped({dead, sensor(0, 15 * minute, 45 * minute)}));
}

TEST(Pulse, AReadingSinceThenShowsThatThePlaceIsAlive) {
  const Pulse dead = sensor(20 * minute, second);
  EXPECT_FALSE(has_stopped({dead, dead, sensor(9 * minute, 15 * minute)}));
  EXPECT_FALSE(has_stopped({dead, dead, sensor(0, minute, 3 * minute)}));
  const Pulse dead_meter = sensor(46 * minute, 15 * minute);
  EXPECT_FALSE(has_stopped({dead_meter, dead_meter, sensor(15 * minute, 15 * minute)}));
}

TEST(Pulse, OneBrokenSensorAmongSlowerOnesIsNoStoppedPlace) {
  const Pulse meter = sensor(0, 15 * minute, 45 * minute);
  EXPECT_FALSE(has_stopped({sensor(minute, second), meter, meter}));
  EXPECT_FALSE(has_stopped({meter, meter}));
  EXPECT_FALSE(has_stopped({}));
}

}  // namespace
}  // namespace grove
