#include "gateway/bacnet/bacnet_input.h"

#include <spdlog/spdlog.h>

namespace grove::gateway {
namespace {

constexpr Micros port_retry = 250 * millisecond;

}  // namespace

BacnetInput::BacnetInput(const BacnetSettings& settings, InputContext context)
    : settings_(settings),
      port_(loop_, settings.local),
      start_timer_(loop_, [this] { start(); }),
      threads_(
          std::move(context), loop_, [this](bool is_paused) { is_paused ? stop() : start(); },
          [this] { return poller_ ? poller_->unsure_from() : never; }) {}

void BacnetInput::follow(const Campus& campus, std::span<const SensorId> sensors) {
  std::vector<bacnet::PolledSensor> wanted;
  bool holds = false;
  for (const SensorId id : sensors) {
    const Sensor& sensor = campus.sensors[id];
    try {
      const auto point =
          bacnet::point_of(campus.tag_sets[sensor.own_tags], campus.segments[sensor.segment].tags);
      if (point) wanted.push_back({sensor.name, *point});
      holds |= point && sensor.hold > 0;
    } catch (const UserError& error) {
      // Releases before 0.8.0 took these tags for any others, and stored them unchecked.
      spdlog::warn("{} is not polled: {}", sensor.name, error.what());
    }
  }
  spdlog::log(wanted.empty() ? spdlog::level::warn : spdlog::level::info,
              "reading {} sensors that have a bacnet_host and a bacnet_object", wanted.size());
  threads_.follow(holds, [this, wanted = std::move(wanted), round = campus.round_period]() mutable {
    sensors_ = std::move(wanted);
    round_ = round;
    if (poller_) hand_sensors_to_poller();
  });
}

void BacnetInput::start() {
  try {
    port_.open();
  } catch (const UserError& error) {
    if (!std::exchange(lacks_port_, true)) spdlog::error("{}. Still trying", error.what());
    return start_timer_.set(EventLoop::now() + port_retry);
  }
  lacks_port_ = false;
  spdlog::info("reading BACnet from {}", bacnet::spelling_of(settings_.local));
  std::vector<bacnet::Audience> audiences{{bacnet::Reach::subnet, port_.broadcast_address()}};
  if (settings_.bbmd) audiences.push_back({bacnet::Reach::bbmd, *settings_.bbmd});
  bacnet::Listener& listener = *this;
  port_.with_client([&](bacnet::Client& client) { poller_.emplace(client, audiences, listener); });
  hand_sensors_to_poller();
}

void BacnetInput::stop() {
  start_timer_.set(never);
  port_.close();
  poller_.reset();
  dead_devices_ = 0;
}

void BacnetInput::hand_sensors_to_poller() {
  port_.with_client([this](bacnet::Client&) { poller_->set_sensors(sensors_, round_); });
  dead_devices_ = poller_->dead_devices();
}

void BacnetInput::on_value(const bacnet::PolledSensor& sensor, bacnet::Value value, Micros time) {
  threads_.put(sensor.name,
               {.text = std::move(value.text),
                .refusal = value.is_good ? std::nullopt : std::optional(Verdict::bad_quality),
                .unit = std::move(value.unit),
                .is_state = sensor.point.object.kind() != bacnet::ObjectId::Kind::analog},
               time);
}

void BacnetInput::on_death(std::span<const bacnet::PolledSensor> sensors, const std::string& cause,
                           Micros since) {
  ++dead_devices_;
  spdlog::warn("{} is dead, still trying: {}", bacnet::describe(sensors.front().point.device), cause);
  for (const bacnet::PolledSensor& sensor : sensors) threads_.end_hold(sensor.name, since);
}

void BacnetInput::on_return(const bacnet::DeviceKey& device) {
  --dead_devices_;
  spdlog::info("{} answers again", bacnet::describe(device));
}

void BacnetInput::on_warning(const std::string& text) { spdlog::warn("{}", text); }

}  // namespace grove::gateway
