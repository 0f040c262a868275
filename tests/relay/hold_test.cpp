#include "protocol/relay/hold.h"

#include <gtest/gtest.h>

#include "protocol/wire/standing_queue.h"

namespace grove {
namespace {

// The plan allows 300 ms, and children have long taken `usual_ms`.
Hold hold_at(std::uint32_t height, Micros usual_ms) {
  Hold hold;
  hold.set_role({.height = height, .hold_ms = 300}, {.window_ms = 1000});
  for (int round = 0; round < 2000; ++round) hold.note_wait(usual_ms * millisecond);
  return hold;
}

TEST(Hold, FollowsWhatChildrenTakeUntilTheCampusIsStrained) {
  struct Case {
    std::string_view name;
    Micros usual_ms = 0;
    Credit credit;
    Micros child_ms = 0;
    Micros source_ms = 0;
  };
  for (const Case& each : std::initializer_list<Case>{{"prompt children", 0, {}, 8, 8},
                                                      {"slow children", 40, {}, 88, 8},
                                                      {"never past the plan", 280, {}, 300, 8},
                                                      {"busy processors", 0, {.lag_ms = 20}, 38, 38},
                                                      {"long frames", 0, {.framing = {4, 100}}, 158, 158},
                                                      {"overload", 0, {.is_loaded = true}, 1508, 1508}}) {
    const Hold hold = hold_at(0, each.usual_ms);
    EXPECT_EQ(hold.for_child(each.credit), each.child_ms * millisecond) << each.name;
    EXPECT_EQ(hold.for_source(each.credit), each.source_ms * millisecond) << each.name;
  }
}

TEST(Hold, TheRelayNearestToAStragglerGivesUpFirst) {
  for (const Credit credit : {Credit{}, Credit{.is_loaded = true}})
    EXPECT_LT(hold_at(1, 10).for_child(credit), hold_at(2, 10).for_child(credit));
}

TEST(StandingQueue, IgnoresABurstThatDrains) {
  for (const bool drains : {true, false}) {
    StandingQueue queue;
    for (Micros step = 0; step < 100; ++step)
      queue.observe(drains && step % 8 == 0 ? 0 : 50 * millisecond, step * 10 * millisecond);
    EXPECT_EQ(queue.time(), drains ? 0 : 50 * millisecond);
  }
}

}  // namespace
}  // namespace grove
