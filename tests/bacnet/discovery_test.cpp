#include "clients/devices/bacnet/discovery.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "admin/discover/found_points.h"
#include "bacnet/site.h"

namespace grove::bacnet::simulated {
namespace {

std::map<Address, FoundDevice> discover(Site& site, const std::vector<Audience>& audiences = {{}},
                                        InstanceRange range = {}) {
  const Discovery discovery(site.client, audiences, range, [](const std::string&) {});
  while (!discovery.is_done()) site.run_for(second);
  return discovery.devices();
}

TEST(BacnetDiscovery, ListsDevicesOfEveryMannerOverALossyNetwork) {
  Site site;
  site.loss = 0.01;
  site.add(1, 700);
  site.add(2, 30).with_multiple = SimulatedDevice::Manner::rejects;
  for (auto& [id, object] : site.add(3, 30, 7).objects) object.name.append(200, 'x');
  const auto found = discover(site);
  ASSERT_EQ(found.size(), 3);
  for (const auto& [address, device] : site.devices) {
    EXPECT_EQ(found.at(address).name, "AHU " + std::to_string(device.instance));
    EXPECT_EQ(found.at(address).trouble, "");
    ASSERT_EQ(found.at(address).objects.size(), device.objects.size());
    for (const FoundObject& object : found.at(address).objects) {
      ASSERT_EQ(object.name, device.objects.at(object.id).name);
      ASSERT_EQ(object.unit, "degC");
    }
  }
}

TEST(BacnetDiscovery, AsksAGivenHostWhoseIAmNeverComes) {
  Site site;
  site.add(1, 2).answers_who_is = false;
  const auto found = discover(site, {{Reach::host, {0x0a000001}}, {Reach::host, {0x0a000002}}});
  EXPECT_EQ(found.at({{0x0a000001}}).instance, 1);
  EXPECT_EQ(found.at({{0x0a000001}}).objects.size(), 2);
  EXPECT_EQ(found.at({{0x0a000002}}).trouble, "it does not answer");
}

TEST(BacnetDiscovery, KeepsToTheRangeAndToObjectsThatMeasure) {
  Site site;
  site.announce(site.add(1, 1));
  site.add(2, 1).objects[{17, 0}].name = "a schedule";
  const auto found = discover(site, {{}}, {2, 5});
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found.begin()->second.objects.size(), 1);
}

TEST(BacnetDiscovery, SensorsGetPlainAndDistinctNames) {
  const std::vector<FoundObject> objects{
      {{0, 1}, "Zone Temp"}, {{0, 2}, "ZONE.TEMP"}, {{3, 1}, ""}, {{3, 2}, "=cmd|\"a,b\"\n Büro"}};
  const std::vector<FoundDevice> devices{
      {{{1}}, 1, "VAV", objects}, {{{2}}, 2, "vav", {objects[0]}}, {{{3}}, 3, "", {objects[0]}}};
  std::vector<std::string> names = absl::StrSplit(point_list_of(devices, "r"), '\n', absl::SkipEmpty());
  for (std::string& line : names) line.erase(line.find(','));
  EXPECT_THAT(names, testing::ElementsAre("sensor", "VAV--device-1.Zone-Temp--analog-input-1",
                                          "VAV--device-1.ZONE-TEMP--analog-input-2",
                                          "VAV--device-1.binary-input-1", "VAV--device-1.cmd-a-b-Büro",
                                          "vav--device-2.Zone-Temp", "device-3.Zone-Temp"));
}

}  // namespace
}  // namespace grove::bacnet::simulated
