#include <gmock/gmock.h>

#include "lab/bench/fault_targets.h"
#include "lab/bench/rate.h"

namespace grove::bench {
namespace {

using Kind = lab::Fault::Kind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(FaultSchedule, ReadsAFileAsAnEditorSavesIt) {
  EXPECT_EQ(parse_schedule("\xEF\xBB\xBF# title\r\n\r\n7 twin-source bus # why\r\n"
                           " 1.5\tcut \"east wing\" core for 0.25\r\n"),
            (FaultSchedule{{1500 * millisecond, 250 * millisecond, {Kind::cut, "east wing", "core"}},
                           {7 * second, std::nullopt, {.a = "bus"}, SourceFault::twin}}));
}

TEST(FaultSchedule, NamesTheWrongLine) {
  for (const char* line : {"soon kill a", "-1 kill a", "1 tickle a", "1 kill a for ever", "1"}) {
    EXPECT_THAT([&] { parse_schedule(std::string("1 kill a\n") + line); },
                ThrowsMessage<UserError>(HasSubstr("line 2")));
  }
}

TEST(FaultSchedule, ASeedRepeatsItsScheduleAndNeedsNoRootWithoutKernelLinks) {
  const RandomFaults wanted{.seed = 1, .length = 600 * second, .mean_gap = 4 * second};
  const FaultSchedule schedule = draw_schedule(wanted);
  EXPECT_EQ(schedule, draw_schedule(wanted));
  EXPECT_NEAR(schedule.size(), 150, 15);
  for (const ScheduledFault& scheduled : schedule) EXPECT_FALSE(scheduled.fault.needs_kernel_links());
}

// Segment 0 is at relay a, whose readings go through b on one tree and through c on the other.
// Segment 1 is at b.
class FaultTargetsTest : public testing::Test {
 protected:
  const Campus campus{.segments = {{.name = "s0", .relays = {1}, .sensors = {0, 1}},
                                   {.name = "s1", .relays = {2}, .sensors = {2, 3}}},
                      .nodes = {{"hub"}, {"a"}, {"b"}, {"c"}}};
  const ClusterView view{
      .plan = {.trees = {{0.5, {no_node, 2, 0, 0}}, {0.5, {no_node, 3, 0, 0}}}, .home = {1, 2}}, .leader = 2};
};

TEST_F(FaultTargetsTest, FindsTheSegmentsThatCrossAFaultOnAnyTree) {
  const auto crossing = [&](const char* a, const char* b = "") {
    return segments_crossing(campus, view.plan, {Kind::cut, a, b});
  };
  EXPECT_THAT(crossing("c"), ElementsAre(0));
  EXPECT_THAT(crossing("b"), ElementsAre(0, 1));
  EXPECT_THAT(crossing("b", "a"), ElementsAre(0));
  EXPECT_THAT(crossing("s1"), ElementsAre(1));
  EXPECT_THAT(crossing("hub-2"), ElementsAre(0, 1));
}

TEST_F(FaultTargetsTest, FillsInTargets) {
  const Peer replica{Peer::Role::replica};
  FaultTargets targets(campus, {{"hub-1", replica}, {"hub-2", replica}, {"a"}, {"b"}, {"c"}}, 0);
  const auto name_for = [&](std::string_view target) {
    return targets.fill_in({Kind::kill, std::string(target)}, view, {"a", "c"}).at(0).a;
  };
  EXPECT_EQ(name_for(target::busiest_relay), "b");
  EXPECT_EQ(name_for(target::relay), "b");
  EXPECT_EQ(name_for(target::leader), "hub-2");
  EXPECT_EQ(name_for(target::follower), "hub-1");
  EXPECT_THROW(name_for("<nobody>"), UserError);
  EXPECT_THROW(name_for("nobody"), UserError);
}

TEST(Rate, IsANumberMaxOrAShareOfTheBound) {
  EXPECT_EQ(parse_rate("40").rounds_per_s(500), 40);
  EXPECT_EQ(parse_rate("80%").rounds_per_s(500), 400);
  EXPECT_EQ(parse_rate("max").rounds_per_s(500), 0);
  for (const char* text : {"", "%", "0", "-1", "nan", "1e99", "40 x"})
    EXPECT_THROW(parse_rate(text), UserError);
}

}  // namespace
}  // namespace grove::bench
