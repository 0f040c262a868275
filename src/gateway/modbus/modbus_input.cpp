#include "gateway/modbus/modbus_input.h"

#include <spdlog/spdlog.h>

namespace grove::gateway {

ModbusInput::ModbusInput(InputContext context)
    : threads_(
          std::move(context), loop_,
          [this](bool is_paused) {
            for (auto& [address, host] : hosts_) host.set_paused(is_paused);
          },
          [this] { return unsure_from(); }) {}

Micros ModbusInput::unsure_from() const {
  Micros first = never;
  for (const auto& [address, host] : hosts_) first = std::min(first, host.unsure_from());
  return first;
}

void ModbusInput::follow(const Campus& campus, std::span<const SensorId> sensors) {
  SensorsByHost wanted;
  bool holds = false;
  for (const SensorId id : sensors) {
    const Sensor& sensor = campus.sensors[id];
    try {
      auto point = modbus_point_of(campus.tag_sets[sensor.own_tags], campus.segments[sensor.segment].tags);
      if (!point) continue;
      holds |= sensor.hold > 0;
      modbus::adopt_error_codes(campus.metric_of(id).error_codes, *point);
      wanted[{point->host, point->port}].push_back({sensor.name, *point});
    } catch (const UserError& error) {
      // 0.2.0 took these tags for any others, and stored them unchecked.
      spdlog::warn("{} is not polled: {}", sensor.name, error.what());
    }
  }
  spdlog::log(wanted.empty() ? spdlog::level::warn : spdlog::level::info,
              "polling {} Modbus hosts, for the sensors that have a modbus_register", wanted.size());
  threads_.follow(
      holds, [this, wanted = std::move(wanted), round = campus.round_period] { set_hosts(wanted, round); });
}

void ModbusInput::set_hosts(const SensorsByHost& wanted, Micros round) {
  suspect_sensors_.clear();
  std::erase_if(hosts_, [&](const auto& host) { return !wanted.contains(host.first); });
  modbus::Listener& listener = *this;
  for (const auto& [address, sensors] : wanted) {
    const Endpoint endpoint{address.first, address.second};
    ModbusHost& host =
        hosts_.try_emplace(address, loop_, endpoint, round, listener, dead_devices_).first->second;
    host.set_sensors(sensors);
    host.set_paused(threads_.is_paused());
  }
}

void ModbusInput::on_value(const modbus::PolledSensor& sensor, const modbus::Value& value, Micros time) {
  if (value.refusal == Verdict::not_a_number && suspect_sensors_.insert(sensor.name).second)
    spdlog::warn("{} is refused: {}", sensor.name, value.text);
  threads_.put(sensor.name, {value.text, value.refusal, sensor.point.scaled_unit, sensor.point.scale}, time);
}

void ModbusInput::on_death(std::span<const modbus::PolledSensor> sensors, const std::string& cause,
                           Micros since) {
  spdlog::warn("{} is dead, still trying: {}", modbus::name_of_device(sensors.front().point), cause);
  for (const modbus::PolledSensor& sensor : sensors) threads_.end_hold(sensor.name, since);
}

void ModbusInput::on_return(const ModbusPoint& device) {
  spdlog::info("{} answers again", modbus::name_of_device(device));
}

}  // namespace grove::gateway
