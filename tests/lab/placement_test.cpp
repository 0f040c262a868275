#include "lab/cluster/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "lab/generate/generator.h"

namespace grove::lab {
namespace {

Campus generated(std::uint32_t relays = 500) {
  return build_campus(generate_campus({.sensors = 48 * relays, .relays = relays, .seed = 1}));
}

std::vector<std::size_t> sensors_by_host(const Campus& campus, const Placement& placement, unsigned hosts) {
  std::vector<std::size_t> sensors(hosts);
  for (const Segment& segment : campus.segments)
    sensors.at(placement[segment.relays[0]]) += segment.sensors.size();
  return sensors;
}

TEST(Placement, KeepsBuildingsWholeWhateverTheirTagIsCalled) {
  const Campus campus = generated();
  Campus renamed = campus;
  for (Segment& segment : renamed.segments) {
    segment.tags["site"] = segment.tags.at("building");
    segment.tags["building"] = segment.tags.at("floor");
  }
  for (const unsigned hosts : {2U, 7U, 20U}) {
    const Placement placement = place_relays(renamed, 3, hosts);
    std::map<std::string, std::set<unsigned>> hosts_of;
    for (const Segment& segment : campus.segments) {
      hosts_of[segment.tags.at("building")].insert(placement[segment.relays[0]]);
    }
    for (const auto& [building, used] : hosts_of) EXPECT_EQ(used.size(), 1) << building << " on " << hosts;
  }
}

TEST(Placement, IsBalancedWithTagsOrWithout) {
  Campus campus = generated();
  for (const bool tagged : {true, false}) {
    for (Segment& segment : campus.segments) {
      if (!tagged) segment.tags.clear();
    }
    const auto sensors = sensors_by_host(campus, place_relays(campus, 3, 10), 10);
    EXPECT_LT(std::ranges::max(sensors), campus.sensors.size() / 10 * 3 / 2) << tagged;
  }
}

TEST(Placement, UsesEveryHostAndLeavesTheReplicasTheirOwn) {
  const Campus campus = generated();
  for (const unsigned hosts : {100U, 400U, max_hosts}) {
    const Placement placement = place_relays(campus, 3, hosts);
    const std::set<unsigned> used(placement.begin() + 1, placement.end());
    EXPECT_EQ(used.size(), std::min(hosts - 3, 500U));
    EXPECT_EQ(*used.begin(), 3);
    EXPECT_LT(*used.rbegin(), hosts);
  }
}

TEST(Placement, AnEditMovesNoRelay) {
  Campus campus = generated(40);
  const Placement before = place_relays(campus, 3, 5);
  const NodeId first = campus.nodes.size();
  for (const char* name : {"far", "near", "alone"}) campus.nodes.push_back({name});
  campus.links.insert(campus.links.end(), {{first, first + 1, 1}, {first + 1, 30, 1}});
  Placement expected = before;
  expected.insert(expected.end(), {before[30], before[30], 0});
  Placement after = before;
  place_new_relays(campus, after);
  EXPECT_EQ(after, expected);
}

}  // namespace
}  // namespace grove::lab
