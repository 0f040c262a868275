#include "model/campus/slice.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/bytes.h"
#include "model/campus/campus_file.h"
#include "model/campus/limits.h"
#include "model/campus/lookup.h"
#include "model/campus/packed_slice.h"
#include "model/campus/restored_ids.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// All that belongs to site n has "site<n>-" in its name, but for the sensors, which may move.
CampusFile sites(unsigned count, unsigned sensors = 3) {
  CampusFile file;
  file.collector = "collector";
  file.group_by = {"building"};
  file.metrics.push_back({.name = "t", .min = {0, 0}, .max = {100, 0}, .resolution = {1, 0}});
  file.relays = {"the-hub"};
  file.links = {{"the-hub", "collector", 2}};
  for (unsigned site = 0; site < count; ++site) {
    const auto own = [&](const char* part) { return fmt::format("site{}-{}", site, part); };
    file.relays.push_back(own("relay"));
    file.addresses[own("relay")] = own("address");
    file.links.push_back({own("relay"), "the-hub", 10});
    file.gateways.push_back({own("gateway"), own("host"), {own("*")}, {"--mqtt", "the-broker"}});
    auto& segment = file.segments.emplace_back();
    segment = {.name = own("bus"), .relays = {own("relay")}, .mbps = 10, .tags = {{"building", own("tag")}}};
    for (unsigned index = 0; index < sensors; ++index)
      segment.sensors.push_back({.name = fmt::format("<{}.{}>", site, index), .metric = "t"});
  }
  return file;
}

void edit_at_random(CampusFile& file, std::mt19937& random) {
  auto& from = file.segments[random() % file.segments.size()].sensors;
  auto& to = file.segments[random() % file.segments.size()];
  if (from.size() < 2) return;
  std::swap(from[random() % from.size()], from.back());
  CampusFile::SensorEntry sensor = from.back();
  from.pop_back();
  sensor.tags = {{"room", to.name}};
  sensor.hold = static_cast<Micros>(random() % 3) * second;
  sensor.calibration.scale = {static_cast<int>(1 + random() % 2), 0};
  if (random() % 4 != 0) to.sensors.push_back(sensor);
}

auto lifetime_of(const Sensor& one) {
  return std::tuple(one.name, one.series, one.segment, one.added_in, one.retired_in);
}

void expect_only_its_site(const Campus& whole, SegmentId site) {
  const std::string stored = encode_numbered(Slicer(whole).slice({site}));
  const Campus slice = decode_numbered(stored);
  EXPECT_EQ(encode_numbered(Slicer(slice).slice({site})), stored);
  EXPECT_THAT(own_segments(slice), ElementsAre(site));
  EXPECT_EQ(slice.segments[site].sensors, whole.segments[site].sensors);
  EXPECT_TRUE(keeps_ids(slice, whole) && keeps_ids(whole, slice));

  std::set<std::string> were_here;
  for (const Sensor& sensor : whole.sensors) {
    if (sensor.segment == site) were_here.insert(sensor.name);
  }
  whole.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (were_here.contains(sensor.name)) {
      EXPECT_EQ(lifetime_of(slice.sensors[id]), lifetime_of(sensor));
    } else {
      EXPECT_THAT(stored, Not(HasSubstr(sensor.name)));
    }
  });
  for (const SensorId id : whole.segments[site].sensors) {
    EXPECT_EQ(sensor_tags(slice, id), sensor_tags(whole, id));
    EXPECT_EQ(slice.sensors[id].hold, whole.sensors[id].hold);
    EXPECT_EQ(slice.sensors[id].calibration == nullptr, whole.sensors[id].calibration == nullptr);
    EXPECT_EQ(SensorIndex(slice).find(whole.sensors[id].name), id);
  }
  for (SegmentId other = 0; other < whole.segments.size(); ++other)
    EXPECT_EQ(stored.find(fmt::format("site{}-", other)) != std::string::npos, other == site);
  EXPECT_THAT(stored, Not(HasSubstr("the-")));
}

TEST(Slice, HasAllOfItsSiteAndNamesNoOtherThroughEdits) {
  for (unsigned seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    CampusFile file = sites(5);
    Campus campus = build_campus(file);
    for (int edit = 0; edit < 12; ++edit) {
      const Campus before = Slicer(campus).slice({2});
      edit_at_random(file, random);
      campus = apply_edit(campus, build_campus(file));
      for (SegmentId site = 0; site < 5; ++site) expect_only_its_site(campus, site);
      EXPECT_TRUE(keeps_ids(before, Slicer(campus).slice({2})));
    }
  }
}

TEST(Slice, DoesNotGrowOrChangeWithOtherSites) {
  const Campus small = build_campus(sites(3, 50));
  const Campus large = apply_edit(small, build_campus(sites(1000, 50)));
  const Campus before = Slicer(small).slice({1});
  const Campus after = Slicer(large).slice({1});
  EXPECT_LT(encode_numbered(after).size(), encode_numbered(before).size() + 8);
  EXPECT_EQ(after.sensors.stored().size(), 50U);
  EXPECT_FALSE(differ_for_their_site(encode_numbered(before), encode_numbered(after)));
  EXPECT_TRUE(differ_for_their_site(
      encode_numbered(before),
      encode_numbered(Slicer(apply_edit(small, build_campus(sites(3, 49)))).slice({1}))));
}

TEST(Slice, HasTheRateOfTheBestPath) {
  CampusFile file = sites(2);
  file.links.push_back({"site1-relay", "collector", 1});
  const Campus slice = Slicer(build_campus(file)).slice({1});
  ASSERT_EQ(slice.links.size(), 1U);
  EXPECT_EQ(slice.links[0].mbps, 2);
}

TEST(Slice, KeepsOfAGatewayOnlyWhatConcernsIt) {
  CampusFile file = sites(2);
  file.gateways = {{"wide", "host", {"site0-bus", "site1-*"}, {"--sensors", "<0.1>", "<1.2>"}},
                   {"other", "host", {"*"}, {"--sensors=<0.0>"}}};
  const Campus slice = Slicer(build_campus(file)).slice({1});
  ASSERT_EQ(slice.gateways.size(), 1U);
  EXPECT_THAT(slice.gateways[0].segments, ElementsAre("site1-bus"));
  EXPECT_THAT(sensor_patterns(slice.gateways[0]), ElementsAre("<1.2>"));
}

TEST(Slice, TakesWhatItLacksFromAnEarlierOne) {
  CampusFile file = sites(3);
  const Campus first = build_campus(file);
  std::swap(file.segments[0].sensors.back(), file.segments[1].sensors.back());
  const Campus earlier = Slicer(first).slice({0, 1});
  const Campus later = Slicer(apply_edit(first, build_campus(file))).slice({1});
  const Campus both = decode_numbered(encode_numbered(Slicer(later).slice({0, 1}, Slicer(earlier))));
  EXPECT_EQ(both.version, 2U);
  EXPECT_EQ(both.sensors[0].name, "<0.0>");
  EXPECT_THAT(both.segments[0].sensors, ElementsAre(0, 1, 9));
  EXPECT_THAT(both.segments[1].sensors, ElementsAre(3, 4, 10));
}

TEST(Slice, ShowsThatAnIdWasGivenAnew) {
  const Campus backup = build_campus(sites(2));
  CampusFile one = sites(2);
  CampusFile other = one;
  one.segments[1].sensors.push_back({.name = "lost", .metric = "t"});
  other.segments[1].sensors.push_back({.name = "new", .metric = "t"});
  EXPECT_FALSE(keeps_ids(Slicer(apply_edit(backup, build_campus(one))).slice({1}),
                         Slicer(apply_edit(backup, build_campus(other))).slice({1})));
}

TEST(Slice, DamageIsRefusedOrGivesASoundSlice) {
  const std::string stored = encode_numbered(Slicer(build_campus(sites(3))).slice({1}));
  for (std::size_t at = 0; at < stored.size(); ++at) {
    EXPECT_THROW(decode_numbered(stored.substr(0, at)), MalformedInput);
    for (const char byte : {'\0', '\1', '\7', '\xff'}) {
      Campus campus;
      try {
        campus = decode_numbered(std::string(stored).replace(at, 1, 1, byte));
      } catch (const MalformedInput&) {
        continue;
      }
      for (const Sensor& sensor : campus.sensors.stored())
        EXPECT_TRUE(campus.segments.stores(sensor.segment));
    }
  }
}

TEST(SegmentIndex, FindsNamesAndPatterns) {
  const Campus campus = build_campus(sites(12));
  const SegmentIndex index(campus);
  EXPECT_THAT(index.matching({"site1*"}), ElementsAre(1, 10, 11));
  EXPECT_THAT(index.matching({"*1-bus", "site2-bus", "site3"}), ElementsAre(1, 2, 11));
  EXPECT_THAT(index.matching({"site[45]-bu?", "site\\6-bus"}), ElementsAre(4, 5, 6));
}

TEST(Limits, RemovedEntriesDoNotCount) {
  const auto with_metrics = [](const char* prefix) {
    CampusFile file = sites(1);
    while (file.metrics.size() < max_metrics) {
      file.metrics.push_back(file.metrics[0]);
      file.metrics.back().name = prefix + std::to_string(file.metrics.size());
    }
    return build_campus(file);
  };
  const Campus next = apply_edit(with_metrics("old"), with_metrics("new"));
  EXPECT_EQ(decode_numbered(encode_numbered(next)).metrics.size(), 2 * max_metrics - 1);
}

}  // namespace
}  // namespace grove
