#include "lab/generate/generator.h"

#include <gtest/gtest.h>

#include <set>

#include "base/errors.h"
#include "lab/generate/scale_to_bound.h"
#include "planner/bound.h"

namespace grove {
namespace {

constexpr Layout layouts[] = {Layout::campus, Layout::ring, Layout::chain, Layout::grid, Layout::mesh};

TEST(Generator, EveryLayoutAndSizeGivesAValidCampusOfThatSize) {
  for (const Layout layout : layouts) {
    for (std::uint32_t relays = 1; relays <= 130; ++relays) {
      for (const std::uint32_t sensors : {1U, relays, 1000U}) {
        const CampusShape shape{sensors, relays,          relays * 7ULL + sensors,
                                layout,  Grouping::floor, 1 + relays % 6};
        const Campus campus = build_campus(generate_campus(shape));
        ASSERT_EQ(campus.sensors.size(), sensors);
        ASSERT_EQ(campus.nodes.size(), relays + 1);
      }
    }
  }
}

TEST(Generator, ItsFileLoadsAsTheSameCampus) {
  const CampusFile file = generate_campus({.metrics = 6, .link_scale = 0.25});
  EXPECT_EQ(encode_numbered(parse_campus(to_json(file))), encode_numbered(build_campus(file)));
}

TEST(Generator, TheSeedAloneDecidesTheCampus) {
  EXPECT_EQ(to_json(generate_campus({.seed = 5})), to_json(generate_campus({.seed = 5})));
  EXPECT_NE(generate_campus({.seed = 5}).relays, generate_campus({.seed = 6}).relays);
}

TEST(Generator, GroupingsGiveFewManyOrCrossCuttingSeries) {
  EXPECT_EQ(build_campus(generate_campus({})).series.size(), 2U);
  EXPECT_GT(build_campus(generate_campus({.grouping = Grouping::floor})).series.size(), 700U);
  const Campus campus = build_campus(generate_campus({.grouping = Grouping::tenant}));
  std::set<std::string> buildings;
  for (const Sensor& sensor : campus.sensors) {
    if (sensor.series == 0) buildings.insert(campus.segments[sensor.segment].tags.at("building"));
  }
  EXPECT_EQ(campus.series.size(), 48U);
  EXPECT_GT(buildings.size(), 5U);
}

TEST(Generator, NoSingleRelayCutsOffAnother) {
  for (const Layout layout : layouts) {
    for (const std::uint32_t relays : {8U, 9U, 12U, 15U, 70U}) {
      const CampusFile whole =
          generate_campus({.sensors = 200, .relays = relays, .seed = relays, .layout = layout});
      for (const std::string& lost : whole.relays) {
        CampusFile file = whole;
        std::erase_if(file.links, [&](const auto& link) { return link.a == lost || link.b == lost; });
        for (auto& segment : file.segments) std::erase(segment.relays, lost);
        EXPECT_NO_THROW(build_campus(file)) << static_cast<int>(layout) << ' ' << relays << ' ' << lost;
      }
    }
  }
}

TEST(Generator, ScalesToAGivenBound) {
  for (const Layout layout : layouts) {
    for (const double bound : {50.0, 10'000.0}) {
      CampusFile file =
          generate_campus({.sensors = 3000, .relays = 30, .layout = layout, .grouping = Grouping::building});
      scale_to_bound(file, bound);
      const Campus campus = build_campus(file);
      EXPECT_NEAR(flow_bound(campus, stated_rates(campus)).rounds_per_s, bound, bound / 200);
    }
  }
}

TEST(Generator, RefusesSizesPastTheLimits) {
  EXPECT_THROW(generate_campus({.sensors = 4'000'001}), UserError);
  EXPECT_THROW(generate_campus({.relays = 0}), UserError);
}

}  // namespace
}  // namespace grove
