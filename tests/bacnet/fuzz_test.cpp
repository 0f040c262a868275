#include <gtest/gtest.h>

#include "admin/discover/found_points.h"
#include "bacnet/polled_site.h"
#include "clients/devices/bacnet/discovery.h"
#include "fuzz/mutation.h"

namespace grove::bacnet::simulated {
namespace {

// The stated length mostly stays true, or nothing past the first check would be reached.
void garble(Bytes& datagram, sim::Random& random) {
  fuzz::mutate(datagram, random);
  if (datagram.size() < 4 || random.one_in(20)) return;
  datagram[2] = datagram.size() >> 8;
  datagram[3] = datagram.size();
}

void build(PolledSite& site) {
  site.list(site.add(1, 3), {.subscribes = true});
  site.list(site.add(2, 2, 7), {.device = {.instance = 2}});
  SimulatedDevice& simple = site.add(3, 1);
  simple.with_multiple = SimulatedDevice::Manner::rejects;
  site.list(simple);
}

std::vector<FoundDevice> discover(Site& site) {
  const Discovery discovery(site.client, {{}}, {}, [](const std::string&) {});
  site.run_for(20 * second);
  std::vector<FoundDevice> devices;
  for (const auto& [address, device] : discovery.devices()) devices.push_back(device);
  return devices;
}

TEST(BacnetFuzz, TheDecoderReadsOrRefusesAnyDatagram) {
  std::vector<Bytes> samples{hex("81 00 0006 0030"),
                             hex("81 04 0016 0a000005 bac1 01 28 ffff00 07d1 01 0c fe 10 08"),
                             hex("81 0a 0018 01 04 00 05 07 01 09 01 1c 02000001 2c 00000001 39 00")};
  PolledSite site;
  site.meddle = [&](Bytes& datagram) { samples.push_back(datagram); };
  build(site);
  discover(site);
  site.serve();
  site.run_for(4 * second);

  sim::Random random(1);
  const std::uint64_t count = fuzz::seed_count(200'000);
  std::uint64_t refused = 0;
  for (std::uint64_t trial = 0; trial < count; ++trial) {
    Bytes garbled = random.among(samples);
    do garble(garbled, random);
    while (random.one_in(2));
    garbled.shrink_to_fit();  // So that a sanitizer sees a read past its end.
    try {
      read_message(read_frame({}, garbled).message);
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, count / 4);
  EXPECT_LT(refused, count - count / 50);
}

TEST(BacnetFuzz, EverySensorIsReadAgainOnceTheNoiseEnds) {
  for (std::uint64_t seed = 1; seed <= fuzz::seed_count(100); ++seed) {
    sim::Random random(seed);
    PolledSite site(seed);
    site.meddle = [&](Bytes& datagram) {
      if (random.one_in(4)) garble(datagram, random);
    };
    build(site);
    const std::string list = point_list_of(discover(site), "relay");
    ASSERT_EQ(std::ranges::count(list, ','), 15 * std::ranges::count(list, '\n')) << seed;
    site.serve();
    site.run_for(100 * second);
    site.meddle = {};
    site.run_for(30 * second);
    site.readings.clear();
    site.run_for(3 * second);
    ASSERT_EQ(site.readings.size(), site.sensors.size()) << seed;
    for (const PolledSensor& sensor : site.sensors) ASSERT_TRUE(site.last(sensor.name).is_good) << seed;
  }
}

}  // namespace
}  // namespace grove::bacnet::simulated
