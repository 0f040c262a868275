#include "planner/plan.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <future>
#include <random>

#include "fixtures.h"
#include "lab/generate/generator.h"
#include "planner/bound.h"
#include "planner/weak_points.h"

namespace grove::plan_test {
namespace {

Campus ring(NodeId relays, double mbps) {
  Campus campus = bare_campus(relays, {});
  for (NodeId node = 0; node <= relays; ++node)
    campus.links.push_back({node, (node + 1) % (relays + 1), mbps});
  for (NodeId relay = 1; relay <= relays; ++relay) add_segment(campus, {relay}, 0);
  return campus;
}

Campus thin_campus(Layout layout, Grouping grouping) {
  return build_campus(generate_campus({.sensors = 3000,
                                       .relays = 80,
                                       .layout = layout,
                                       .grouping = grouping,
                                       .link_scale = 0.01,
                                       .segment_mbps = 1000}));
}

TEST(MakePlan, ComesNearTheBestMixOfAllSpanningTrees) {
  for (std::uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    const Campus campus = random_campus(seed, 6);
    const Plan plan = make_plan(campus, stated_rates(campus));
    expect_valid(campus, stated_rates(campus), plan);
    EXPECT_GE(plan.rounds_per_s / best_spanning_rate(campus), 0.98);
  }
}

// Mixes of spanning trees cannot always reach the bound, so the planner is held to the best of them above.
TEST(MakePlan, FallsShortOfTheBoundOnlyRarely) {
  int short_of_bound = 0;
  for (std::uint32_t seed = 0; seed < 500; ++seed) {
    const Campus campus = random_campus(seed, 15);
    const Plan plan = make_plan(campus, stated_rates(campus));
    short_of_bound += plan.rounds_per_s < 0.95 * flow_bound(campus, stated_rates(campus), plan).rounds_per_s;
  }
  EXPECT_LE(short_of_bound, 10);
}

TEST(MakePlan, ReachesTheBoundOnEveryLayout) {
  for (const Layout layout : {Layout::campus, Layout::ring, Layout::chain, Layout::grid, Layout::mesh}) {
    for (const Grouping grouping : {Grouping::none, Grouping::building, Grouping::floor}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(layout) << "/" << static_cast<int>(grouping));
      const Campus campus = thin_campus(layout, grouping);
      const Plan plan = make_plan(campus, stated_rates(campus));
      expect_valid(campus, stated_rates(campus), plan);
      EXPECT_GE(plan.rounds_per_s / flow_bound(campus, stated_rates(campus), plan).rounds_per_s, 0.95);
    }
  }
}

TEST(MakePlan, GoesBothWaysRoundARing) {
  const Campus campus = ring(300, 0.1);
  const Plan plan = make_plan(campus, stated_rates(campus));
  ASSERT_EQ(plan.trees.size(), 2);
  EXPECT_NEAR(plan.rounds_per_s / make_single_tree_plan(campus, stated_rates(campus)).rounds_per_s, 2, 0.01);
}

TEST(MakePlan, UsesOneQuickTreeWhenASegmentSetsTheBound) {
  Campus campus = bare_campus(3, {{1, 0, 1}, {1, 2, 1000}, {2, 3, 1000}, {3, 0, 1000}});
  add_segment(campus, {1}, 0, 100, 1);
  const Plan plan = make_plan(campus, stated_rates(campus));
  ASSERT_EQ(plan.trees.size(), 1);
  EXPECT_EQ(plan.trees[0].parent, (std::vector<NodeId>{no_node, 2, 3, 0}));
}

TEST(MakePlan, IsRepeatableOnSeveralThreadsAtOnce) {
  const Campus campus = thin_campus(Layout::mesh, Grouping::tenant);
  const auto plan = [&] { return make_plan(campus, stated_rates(campus)); };
  std::array others{std::async(std::launch::async, plan), std::async(std::launch::async, plan)};
  const Plan first = plan();
  for (auto& other : others) EXPECT_EQ(other.get(), first);
}

TEST(MakePlan, CopesWithRatesFifteenOrdersApart) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const Campus campus = random_campus(seed, 12);
    LinkRates rates = stated_rates(campus);
    std::mt19937 dice(seed);
    for (double& mbps : rates) mbps = std::pow(10.0, static_cast<int>(dice() % 16) - 6);
    const Plan plan = make_plan(campus, rates);
    expect_valid(campus, rates, plan);
    const Bound bound = flow_bound(campus, rates, plan);
    EXPECT_TRUE(bound.tight());
    EXPECT_LE(plan.rounds_per_s / bound.rounds_per_s, 1 + 1e-5);
  }
}

TEST(MakePlan, IsValidWithNoPathOrNoRelays) {
  for (const Campus& campus : {ring(4, 1), bare_campus(0, {})}) {
    const LinkRates down(campus.links.size(), 0);
    expect_valid(campus, down, make_plan(campus, down));
    expect_valid(campus, down, repair_plan(campus, down, make_plan(campus, stated_rates(campus))));
    EXPECT_EQ(flow_bound(campus, down).rounds_per_s, idle_rounds_per_s);
  }
}

TEST(RepairPlan, StaysValidAsLinksComeAndGo) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const Campus campus = random_campus(seed, 15);
    std::mt19937 dice(seed);
    Plan plan;
    for (int change = 0; change < 8; ++change) {
      LinkRates rates = stated_rates(campus);
      for (double& mbps : rates) mbps *= dice() % 4 == 0 ? static_cast<double>(dice() % 3) / 10 : 1;
      plan = repair_plan(campus, rates, plan);
      expect_valid(campus, rates, plan);
    }
  }
}

TEST(RepairPlan, LeavesAnUnharmedPlanAlone) {
  const Campus campus = thin_campus(Layout::campus, Grouping::tenant);
  const Plan plan = make_plan(campus, stated_rates(campus));
  EXPECT_EQ(repair_plan(campus, stated_rates(campus), plan).trees, plan.trees);
}

TEST(RepairPlan, KeepsMostOfWhatIsLeftWithoutAnyOneRelay) {
  const Campus campus = thin_campus(Layout::campus, Grouping::building);
  const Plan plan = make_plan(campus, stated_rates(campus));
  for (NodeId relay = 1; relay < campus.nodes.size(); ++relay) {
    SCOPED_TRACE(campus.nodes[relay].name);
    LinkRates rates = stated_rates(campus);
    take_down(campus, relay, rates);
    const Plan repaired = repair_plan(campus, rates, plan);
    expect_valid(campus, rates, repaired);
    EXPECT_GE(repaired.rounds_per_s / flow_bound(campus, rates).rounds_per_s, 0.9);
  }
}

TEST(RepairPlan, FollowsAnEditedCampus) {
  Campus campus = ring(5, 0.1);
  const Plan before = make_plan(campus, stated_rates(campus));
  campus.nodes[3].retired = true;
  std::erase_if(campus.links, [](const Link& link) { return link.a == 3 || link.b == 3; });
  for (const SensorId sensor : campus.segments[2].sensors) campus.sensors[sensor].retired_in = 2;
  campus.segments[2] = {};
  campus.nodes.push_back({"new"});
  campus.links.push_back({6, 2, 1});
  add_segment(campus, {6}, 1);
  expect_valid(campus, stated_rates(campus), repair_plan(campus, stated_rates(campus), before));
}

}  // namespace
}  // namespace grove::plan_test
