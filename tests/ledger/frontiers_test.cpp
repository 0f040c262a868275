#include "protocol/ledger/frontiers.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <array>

namespace grove {
namespace {

using Fit = Frontiers::Fit;

constexpr SensorId sensor_count = 5;

// The rule in its plainest form: each sensor by itself.
struct PlainSensor {
  Round frontier = 0;
  std::uint64_t incarnation = 1;
  bool expected = true;
};
using PlainFrontiers = std::array<PlainSensor, sensor_count>;

bool fits(const PlainFrontiers& plain, const Partial& partial) {
  bool all_there = true;
  std::uint64_t incarnation_sum = 0;
  partial.cover->sensors.for_each([&](SensorId id) {
    all_there &= plain[id].frontier == partial.rounds.first && plain[id].incarnation != 0;
    incarnation_sum += plain[id].incarnation;
  });
  return all_there && incarnation_sum == partial.cover->incarnation_sum;
}

template <class Number>
Number pick(Number first, Number end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(first, end));
}

CoverRef any_cover(const PlainFrontiers& plain) {
  const unsigned members = pick(1U, 1U << sensor_count);
  SensorSet sensors;
  std::uint64_t incarnation_sum = 0;
  for (SensorId id = 0; id < sensor_count; ++id) {
    if ((members >> id & 1) == 0) continue;
    sensors.append(id);
    incarnation_sum += plain[id].incarnation;
  }
  return make_cover(sensors, incarnation_sum, {{0, sensors.size(), 1}});
}

void offer(const CoverRef& cover, Frontiers& frontiers, PlainFrontiers& plain) {
  const Round first = plain[cover->sensors.ranges().front().first].frontier + (pick(0, 8) == 0 ? 1 : 0);
  const Partial partial{{first, first + 1}, cover};
  const Frontiers::Check check = frontiers.check(partial);
  RC_ASSERT((check.fit == Fit::fits) == fits(plain, partial));
  if (check.fit == Fit::early) RC_ASSERT(plain[check.behind].frontier < first);
  if (check.fit != Fit::fits) return;
  frontiers.take(partial);
  cover->sensors.for_each([&](SensorId id) { plain[id].frontier = first + 1; });
}

Frontiers reloaded(const Frontiers& frontiers) {
  Bytes bytes;
  ByteWriter out(bytes);
  frontiers.save(out);
  ByteReader in(bytes);
  Frontiers loaded;
  loaded.load(in);
  return loaded;
}

TEST(Frontiers, SensorsThatMoveTogetherBehaveAsIfEachStoodAlone) {
  EXPECT_TRUE(rc::check([] {
    PlainFrontiers plain;
    Frontiers frontiers;
    frontiers.grow(sensor_count, 0);
    for (SensorId id = 0; id < sensor_count; ++id) frontiers.set_incarnation(id, 1);
    CoverRef cover = any_cover(plain);
    Round final_below = 0;
    for (std::uint64_t step = 2; step < 300; ++step) {
      const SensorId id = pick(SensorId{0}, sensor_count);
      const int action = pick(0, 16);
      if (action < 3) {
        const Round round = std::ranges::max(plain, {}, &PlainSensor::frontier).frontier;
        frontiers.raise(id, plain[id].frontier = round);
      } else if (action < 6) {
        // The first sensor stays expected, so that some round is always awaited.
        plain[id].expected = action < 5 || id == 0;
        plain[id].incarnation = plain[id].expected ? step : 0;
        frontiers.set_incarnation(id, plain[id].incarnation);
        if (frontiers.expected(id) != plain[id].expected) frontiers.set_expected(id, plain[id].expected);
      } else if (action == 6) {
        frontiers = reloaded(frontiers);
      } else {
        if (action < 11) cover = any_cover(plain);
        offer(cover, frontiers, plain);
      }
      frontiers.finalize();
      Round lowest = no_round;
      for (SensorId each = 0; each < sensor_count; ++each) {
        RC_ASSERT(frontiers.frontier(each) == plain[each].frontier);
        if (plain[each].expected) lowest = std::min(lowest, plain[each].frontier);
      }
      final_below = std::max(final_below, lowest);
      RC_ASSERT(frontiers.final_below() == final_below);
    }
  }));
}

}  // namespace
}  // namespace grove
