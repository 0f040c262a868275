#include <gtest/gtest.h>

#include <random>

#include "protocol/collector/credit_floor.h"
#include "protocol/collector/credit_window.h"
#include "protocol/collector/lag_memory.h"
#include "protocol/collector/overload.h"

namespace grove {
namespace {

// A plan of 1,000 rounds a second.
constexpr Tempo tempo{.block_rounds = 16, .window_rounds = 1000, .window_ms = 1000};

// Most sensors have reached round 5,000, and one source has the rounds that a case gives it.
struct FloorCase {
  std::string_view name;
  bool is_loaded = false;
  bool has_queue = false;
  Round rounds_per_s = 0;  // Its usual pace. 0 if it has stopped.
  Round gap = 0;           // Its first.
  Round position = 0;
  Round floor = 0;  // Expected, from a floor of 4,000.
};

Round floor_in(const FloorCase& each) {
  constexpr Micros history = 20;
  CreditFloor floor;
  for (Micros past_s = history; past_s >= 0; --past_s) {
    for (const Micros quarter : {3, 2, 1, 0}) {
      const Micros before = past_s * second + quarter * 251 * millisecond;
      const auto earlier = [&](Round rounds_per_s) {
        return rounds_per_s * static_cast<Round>(before) / second;
      };
      // Rounds are numbered so that the history does not reach below 0.
      constexpr Round origin = 100'000;
      const RoundSet most({0, origin + 5000 - earlier(1000)});
      RoundSet own({0, origin + each.gap - earlier(each.rounds_per_s)});
      own.add({origin + each.gap + 10, origin + std::max(each.position, each.gap + 10)});
      const std::array<CreditFloor::Source, 2> sources{{{0, 100, &most}, {1, 1, &own}}};
      if (before == 0) floor.set_all_at(origin + 4000);
      floor.update(sources, {tempo, tempo.window_rounds, each.is_loaded && before == 0, each.has_queue, 1000},
                   (history + 2) * second - before);
      if (before == 0) return floor.floor() - origin;
    }
  }
  return no_round;
}

TEST(CreditFloor, WaitsForASourceOnlyAsFarAsItsHealthAndTheLoadAllow) {
  for (const FloorCase& each : std::initializer_list<FloorCase>{
           {"with room, a brisk one", false, false, 900, 4100, 4100, 4100},
           {"with room, a slow one costs half a window", false, false, 100, 4100, 4100, 4500},
           {"with room, holes are no reason to wait", false, false, 900, 3000, 4900, 4900},
           {"with room, one below the floor", false, true, 900, 3900, 3900, 5000},
           {"one that has stopped", true, true, 0, 4100, 4100, 5000},
           {"in overload, a healthy one", true, false, 300, 4100, 4100, 4100},
           {"in overload, its first gap", true, false, 300, 4100, 4900, 4100},
           {"in overload, a crawling one costs half a window", true, true, 100, 4100, 4100, 4500},
           {"in overload, one that a queue has left below the floor", true, true, 900, 3000, 3000, 4000},
           {"in overload, one that is only late", true, false, 900, 3000, 3000, 5000}}) {
    EXPECT_EQ(floor_in(each), each.floor) << each.name;
  }
}

TEST(CreditFloor, ASourceThatFillsItsHoleSlowlyStillGainsGround) {
  CreditFloor floor;
  Round behind = no_round;
  for (Round step = 1; step < 20; ++step) {
    const Round front = 5000 + 200 * step;
    const RoundSet most({0, front});
    RoundSet own({0, 3000 + 50 * step});
    own.add({5000, front});
    const std::array<CreditFloor::Source, 2> sources{{{0, 100, &most}, {1, 1, &own}}};
    floor.update(sources, {tempo, tempo.window_rounds, false, true, 1000},
                 static_cast<Micros>(step) * standing_time);
    EXPECT_LT(floor.front() - floor.rear(), behind);
    behind = floor.front() - floor.rear();
  }
}

TEST(CreditFloor, RemembersEachSourceWhereverItStandsInTheList) {
  CreditFloor in_order;
  CreditFloor shuffled;
  std::mt19937 random(1);
  std::vector<RoundSet> rounds(6, RoundSet({0, 1}));
  for (Micros step = 1; step < 2000; ++step) {
    std::vector<CreditFloor::Source> sources;
    for (std::uint32_t key = 0; key < rounds.size(); ++key) {
      if (random() % 6 >= key) rounds[key].add({0, rounds[key].end() + random() % 200});
      if (key == 0 || random() % 8 != 0) sources.push_back({key, 1 + key, &rounds[key]});
    }
    const CreditFloor::Terms terms{tempo, tempo.window_rounds, step / 100 % 2 == 1, step % 3 == 0, 1000};
    in_order.update(sources, terms, step * standing_time);
    std::ranges::shuffle(sources, random);
    shuffled.update(sources, terms, step * standing_time);
    ASSERT_EQ(std::tuple(shuffled.floor(), shuffled.front(), shuffled.rear(), shuffled.next_change()),
              std::tuple(in_order.floor(), in_order.front(), in_order.rear(), in_order.next_change()));
  }
}

// One letter for each adjustment: `m` if most wait, `s` if some do, `c` if sources want credit, or `.`.
std::string overload_during(std::string_view signs) {
  Overload overload;
  std::string held;
  Micros now = second;
  for (const char sign : signs) {
    overload.observe({sign == 'm', sign == 's', sign == 'c'}, now += standing_time);
    held += overload.holds() ? '#' : '.';
  }
  return held;
}

TEST(Overload, BeginsWithAQueueThatStandsAndEndsOnlyOnceSourcesHaveEnough) {
  for (const auto& [signs, held] : std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {"mm.mm.", "......"},
           {"mmm......", "..#####.."},
           {"sssss.sssss", "..........."},
           {"ssssss.....", ".....#####."},
           {"cccccccc", "........"},
           {"mmmcccccccc.", "..#########."},
           {"mmm.....mmm...........", "..#####...##########.."}}) {
    EXPECT_EQ(overload_during(signs), held) << signs;
  }
}

// A link of 2,000 rounds a second, and a way to the log and back that takes this long without a queue.
Micros settled_queue(Micros way) {
  CreditWindow window;
  Micros queue = 0;
  for (int step = 0; step < 300; ++step) {
    const auto rounds = static_cast<Micros>(window.rounds(tempo, max_window_rounds));
    queue = std::max<Micros>(rounds * second / 2000 - way, 0);
    window.adjust({true, static_cast<double>(rounds * second) / static_cast<double>(way + queue), queue},
                  tempo);
  }
  return queue;
}

TEST(CreditWindow, SettlesAtAShortQueueHoweverLongTheWayIs) {
  for (const Micros way : {300 * millisecond, 800 * millisecond, 1500 * millisecond}) {
    EXPECT_GE(settled_queue(way), full_queue) << way;
    EXPECT_LE(settled_queue(way), 2 * target_queue) << way;
  }
}

TEST(CreditWindow, IsAtLeastThePlansWhileThereIsRoomAndAtMostWhatRelaysCanAfford) {
  CreditWindow window;
  window.adjust({.rounds_per_s = 10}, tempo);
  EXPECT_EQ(window.rounds(tempo, 2000), tempo.window_rounds);
  window.adjust({.rounds_per_s = 50'000}, tempo);
  EXPECT_EQ(window.rounds(tempo, 2000), 2000);
}

Micros lag_after(Micros busy_time) {
  LagMemory memory;
  const Micros start = 100 * second;
  for (Micros time = 0; time < busy_time + 3 * second; time += standing_time)
    memory.observe(time < busy_time ? 50 * millisecond : 0, standing_time, start + time);
  return memory.lag();
}

TEST(LagMemory, ForgetsABurstSoonerThanALongStrain) {
  EXPECT_LT(lag_after(second), 15 * millisecond);
  EXPECT_GT(lag_after(30 * second), 35 * millisecond);
}

}  // namespace
}  // namespace grove
