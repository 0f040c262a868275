#include "planner/bound.h"

#include <gmock/gmock.h>

#include "fixtures.h"
#include "planner/class_trees.h"

namespace grove::plan_test {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST(Bound, MatchesThePlainProgramOnRandomCampuses) {
  for (std::uint32_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    const Campus campus = random_campus(seed, 12);
    const double truth = plain_bound(campus);
    // Starting from no plan leaves all the work to the cutting planes.
    for (const Plan& start : {Plan{}, make_plan(campus, stated_rates(campus))}) {
      const Bound bound = flow_bound(campus, stated_rates(campus), start);
      EXPECT_GE(bound.rounds_per_s / truth, 1 - 1e-5);
      EXPECT_LE(bound.proven_rounds_per_s / truth, 1 + 1e-4);
      EXPECT_GE(bound.proven_rounds_per_s / bound.rounds_per_s, 0.999);
    }
  }
}

TEST(Bound, StaysWhenAllButTheLimitingLinksAndSegmentsGetFaster) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const Campus campus = random_campus(seed, 10);
    const Bound bound = flow_bound(campus, stated_rates(campus));
    Campus faster = campus;
    for (Link& link : faster.links) link.mbps *= 10;
    for (Segment& segment : faster.segments) segment.mbps *= 10;
    for (const LimitingLink& limit : bound.links) faster.links[limit.link] = campus.links[limit.link];
    for (const SegmentId limit : bound.segments) faster.segments[limit] = campus.segments[limit];
    EXPECT_NEAR(plain_bound(faster) / bound.rounds_per_s, 1, 1.1e-3);
  }
}

TEST(ClassTrees, ComeNearTheBoundAndNeverPassIt) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Campus campus = random_campus(seed, 10);
    for (Segment& segment : campus.segments) segment.mbps = 1e6;
    const double truth = plain_bound(campus);
    const planning::Network network(campus, stated_rates(campus));
    const double share = pack_class_trees(network, 2 * truth, 200'000).rounds_per_s / truth;
    EXPECT_LE(share, 1 + 1e-5);
    EXPECT_GE(share, 0.9);
  }
}

TEST(Bound, CountsAMergedSeriesOnce) {
  Campus campus = bare_campus(3, {{1, 0, 0.064}, {2, 1, 1}, {3, 1, 1}});
  add_segment(campus, {2}, 0);
  add_segment(campus, {3}, 0);
  // 20 sensors of 10,000 steps: 1 + 3 + 4 bytes.
  const Bound bound = flow_bound(campus, stated_rates(campus));
  EXPECT_DOUBLE_EQ(bound.rounds_per_s, 1000);
  EXPECT_THAT(bound.links, ElementsAre(Field(&LimitingLink::from, 1)));
  EXPECT_THAT(bound.segments, IsEmpty());
}

TEST(Bound, NamesEveryFullestSegment) {
  Campus campus = bare_campus(1, {{1, 0, 100}});
  for (const std::uint32_t sensors : {50, 20, 50}) add_segment(campus, {1}, 0, sensors, 0.8);
  const Bound bound = flow_bound(campus, stated_rates(campus));
  EXPECT_DOUBLE_EQ(bound.rounds_per_s, 1000);
  EXPECT_THAT(bound.segments, UnorderedElementsAre(0, 2));
  EXPECT_THAT(bound.links, IsEmpty());
}

TEST(Bound, SizesRecordsWhoseSquaresPass64Bits) {
  Campus campus = bare_campus(1, {{1, 0, 0.176}});
  campus.metrics[0].steps = std::uint64_t{1} << 53;
  add_segment(campus, {1}, 0, 2);
  EXPECT_DOUBLE_EQ(flow_bound(campus, stated_rates(campus)).rounds_per_s, 176'000.0 / 8 / (1 + 7 + 14));
}

}  // namespace
}  // namespace grove::plan_test
