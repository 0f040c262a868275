#pragma once

#include <fmt/format.h>

#include "bacnet/site.h"
#include "clients/devices/bacnet/poller.h"

namespace grove::bacnet::simulated {

// A site with a poller, and all that the poller has reported.
struct PolledSite : Site, Listener {
  struct Reading {
    Value value;
    Micros time = 0;
  };

  struct Death {
    std::string sensor;  // Its first.
    std::string cause;
    Micros since = 0;
  };

  using Site::Site;

  // Each object becomes a sensor named DEVICE.OBJECT.
  void list(const SimulatedDevice& device, Point point = {}) {
    if (point.device == DeviceKey{}) point.device.address = address_of(device);
    for (const auto& [id, object] : device.objects) {
      point.object = id;
      sensors.push_back({fmt::format("{}.{}", device.instance, id.instance), point});
    }
  }

  void serve(std::vector<Audience> audiences = {{}}) {
    poller.emplace(client, std::move(audiences), *this).set_sensors(sensors, round);
  }
  const Value& last(const std::string& sensor) const { return readings.at(sensor).back().value; }

  void on_value(const PolledSensor& sensor, Value value, Micros time) override {
    readings[sensor.name].push_back({std::move(value), time});
  }
  void on_death(std::span<const PolledSensor> own, const std::string& cause, Micros since) override {
    deaths.push_back({own.front().name, cause, since});
  }
  void on_return(const DeviceKey&) override { ++returns; }
  void on_warning(const std::string& text) override { warnings.push_back(text); }

  Micros round = second;
  std::vector<PolledSensor> sensors;
  std::map<std::string, std::vector<Reading>> readings;
  std::vector<Death> deaths;
  std::size_t returns = 0;
  std::vector<std::string> warnings;
  std::optional<Poller> poller;
};

}  // namespace grove::bacnet::simulated
