// No value is taken, or left standing, for a device that may no longer have it.
#include <gmock/gmock.h>

#include "bacnet/polled_site.h"

namespace grove::bacnet::simulated {
namespace {

using Manner = SimulatedDevice::Manner;

TEST(BacnetDoubts, AnotherDeviceThatGetsTheAddressWithinAPollIsNotRead) {
  for (const Micros unplugged : {Micros{0}, 2 * second}) {
    for (Micros at = 5 * second; at < 5200 * millisecond; at += 7 * millisecond) {
      PolledSite site;
      SimulatedDevice& device = site.add(1, 20);
      device.with_multiple = Manner::rejects;
      Point point;
      point.device.address = site.address_of(device);
      point.device.instance = 1;
      site.list(device, point);
      site.serve();
      site.run_for(at);
      device.is_up = false;
      site.run_for(unplugged);
      device.is_up = true;
      device.instance = 2;
      site.run_for(20 * second);
      for (const auto& [sensor, readings] : site.readings) {
        for (const auto& [value, time] : readings)
          ASSERT_EQ(Stamp::of(std::stoul(value.text)).device, 1) << at;
      }
      ASSERT_EQ(site.deaths.size(), 1);
    }
  }
}

TEST(BacnetDoubts, ACopyOfAnErrorHidesNoUnitAndNoFault) {
  PolledSite site;
  site.echoes = 1;
  site.echo_delay = 2 * second;
  SimulatedDevice& device = site.add(1, 100);
  device.with_multiple = Manner::rejects;
  for (auto& [id, object] : device.objects) object.flags = id.instance % 2 * 4;
  site.list(device);
  site.serve();
  site.run_for(500 * second);
  for (const PolledSensor& sensor : site.sensors) {
    ASSERT_GT(site.readings[sensor.name].size(), 100);
    for (const auto& [value, time] : site.readings[sensor.name]) {
      ASSERT_EQ(value.unit, "degC");
      ASSERT_EQ(value.is_good, sensor.point.object.instance % 2 == 0) << value.text;
    }
  }
}

TEST(BacnetDoubts, AllPointsArePolledOftenWhileSubscriptionsAreIgnored) {
  PolledSite site;
  SimulatedDevice& device = site.add(1, 50);
  device.with_subscriptions = Manner::ignores;
  Point point;
  point.period = 3600 * second;
  point.subscribes = true;
  site.list(device, point);
  site.serve();
  site.run_for(60 * second);
  for (const PolledSensor& sensor : site.sensors)
    ASSERT_GE(site.readings[sensor.name].size(), 5) << sensor.name;
}

TEST(BacnetDoubts, NoDeathDatesFromBeforeWhatThePollerWasSureOf) {
  PolledSite site;
  for (std::uint32_t instance = 1; instance <= 60; ++instance) site.list(site.add(instance, 1, 5));
  site.serve();
  site.run_for(20 * second);
  for (auto& [address, device] : site.devices) device.is_up = false;
  for (int turn = 0; turn < 60; ++turn) {
    const Micros sure_before = site.poller->unsure_from();
    const std::size_t earlier = site.deaths.size();
    site.run_for(second);
    for (const auto& death : std::span(site.deaths).subspan(earlier)) ASSERT_GE(death.since, sure_before);
  }
  EXPECT_EQ(site.deaths.size(), 60);
  EXPECT_EQ(site.poller->unsure_from(), never);
}

}  // namespace
}  // namespace grove::bacnet::simulated
