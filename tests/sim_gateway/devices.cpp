#include "sim_gateway/devices.h"

#include <fmt/core.h>

#include "sim_gateway/site_plan.h"

namespace grove::sim {
namespace {

constexpr Micros lull = 5 * second;
constexpr Micros lull_period = 60 * second;
constexpr Micros prompt_answer = second;
// A gateway at rest pings every 5 s, and stores the time of an answer if the last is 4 s old.
constexpr Micros noting_lag = 9 * second;
constexpr contract::Value out_of_range = 10 * Scene::value_count;

}  // namespace

Devices::Devices(Scene& scene, std::deque<Gateway>& gateways) : scene_(scene), gateways_(gateways) {
  for (std::int64_t left = random_.between(1, 2); left > 0; --left)
    loggers_.emplace_back(scene, gateways, random_.pick({100, 300, 300, 1000, 3000, 10'000}) * millisecond);
  std::vector<std::string> of_edge;
  for (const auto& [name, sensor] : scene.sensors) {
    if (name.starts_with(sparkplug_prefix)) of_edge.push_back(name);
  }
  if (!of_edge.empty()) edge_.emplace(scene, *gateways.front().broker, of_edge);
  run_round(scene.round() + 1);
}

Devices::Device Devices::random_device(const std::string& name) {
  const bool has_times = !name.starts_with(untimed_prefix);
  const bool is_held = scene_.sensors.at(name).hold > 0;
  Device device;
  if (!gateways_.front().broker || (has_times && random_.one_in(2))) device.logger = &random_.among(loggers_);
  device.reports_one_in = is_held ? random_.pick({1, 2, 5, 15}) : random_.pick({1, 1, 1, 2, 20});
  device.has_faults = is_held && random_.one_in(2);
  device.has_mapped_will = random_.one_in(2);
  // Deaths and bad values take effect in their order of arrival.
  if (has_times && !device.has_faults) {
    device.longest_delay = random_.pick<Micros>({0, 0, 0, 200 * millisecond, 4 * second});
    device.lead = random_.one_in(8) ? random_.pick({second, 3 * second, longest_device_lead}) : 0;
  }
  scene_.world.log(name, fmt::format("{}, with a hold of {} ms, up to {} ms late and {} ms early",
                                     device.logger != nullptr ? "has a logger" : "publishes",
                                     scene_.sensors.at(name).hold / millisecond,
                                     device.longest_delay / millisecond, device.lead / millisecond));
  return device;
}

BrokerNode& Devices::broker_of(const std::string& name) {
  const bool is_of_second =
      owner_of(scene_.sensors.at(name).segment) == 'b' && !gateways_.back().is_dismissed;
  return *(is_of_second ? gateways_.back() : gateways_.front()).broker;
}

void Devices::calm_down() {
  is_calm_ = true;
  std::ranges::for_each(loggers_, &Logger::hurry);
}

void Devices::run_round(Round round) {
  // Stamps are whole milliseconds, and leave room for a second one.
  const Micros period = scene_.clock.period;
  const Micros time =
      static_cast<Micros>(round) * period + random_.between(0, period / millisecond - 2) * millisecond;
  scene_.world.network.after(time - scene_.now(), [=, this] {
    if (is_stopped_) return;
    // Only a lull shows a gateway that it has read all of this broker's queue.
    if (is_calm_ && !is_busy_ && time % lull_period >= lull_period - lull) return run_round(round + 1);
    for (const auto& [name, sensor] : scene_.sensors) {
      if (name.starts_with(sparkplug_prefix) || owner_of(sensor.segment) == direct_owner) continue;
      if (!devices_.contains(name)) devices_.emplace(name, random_device(name));
      act(name, devices_.at(name), time);
    }
    if (edge_) edge_->act(time, !is_calm_);
    run_round(round + 1);
  });
}

void Devices::act(const std::string& name, Device& device, Micros time) {
  if (time < device.dead_until) return;
  const bool is_removed = scene_.sensors.at(name).segment.empty();
  if (!is_busy_ &&
      !random_.one_in(is_removed ? 20 : std::min<std::uint64_t>(device.reports_one_in, is_calm_ ? 2 : 20)))
    return;
  if (device.has_faults && !is_calm_ && random_.one_in(4)) {
    device.dead_until = time + random_.pick({0, 0, 6}) * second;
    return send_end(name, device, time);
  }
  if (is_calm_ || device.longest_delay == 0) {
    send(name, device, time + device.lead);
  } else {
    scene_.world.network.after(random_.between(0, device.longest_delay),
                               [this, &name, &device, time] { send(name, device, time + device.lead); });
  }
  if (!device.has_faults && random_.one_in(30)) send(name, device, time + device.lead + millisecond);
}

void Devices::send(const std::string& name, const Device& device, Micros time) {
  Scene::SensorState& sensor = scene_.sensors.at(name);
  const bool has_time = !name.starts_with(untimed_prefix);
  const contract::Reading reading{sensor.number, has_time ? time : time - clock_margin, scene_.new_value(),
                                  has_time};
  if (scene_.world.verbose)
    scene_.world.log(name, fmt::format("reads {} in round {}", reading.value, time / scene_.clock.period));
  if (device.logger != nullptr) return device.logger->add(name, reading);
  // A broker may deliver it many times, so one refusal says nothing.
  scene_.contract.send(reading);
  broker_of(name).publish("site/" + name,
                          has_time ? fmt::format(R"({{"value":{},"ts":{}}})", reading.value,
                                                 (scene_.clock.origin_unix + time) / millisecond)
                                   : std::to_string(reading.value),
                          [this, &sensor, reading](bool is_success, Answer answer) {
                            if (is_success) scene_.acknowledge(sensor, reading, answer.journal);
                          });
}

void Devices::send_end(const std::string& name, const Device& device, Micros time) {
  const contract::Sensor number = scene_.sensors.at(name).number;
  const bool dies = device.logger == nullptr && !random_.one_in(3);
  scene_.world.log(name, dies ? "dies" : "reads nonsense");
  // A death takes effect as it arrives, by a clock that may be behind. If it has waited, it does so from when
  // the gateway last noted that it heard the broker.
  const Micros absence = dies ? broker_of(name).unwatched_time() + noting_lag : 0;
  scene_.contract.send_end(number, dies ? time - clock_margin - absence : time, time);
  if (device.logger != nullptr) return device.logger->add(name, {number, time, out_of_range}, true);
  const std::optional<std::uint64_t> watcher = broker_of(name).watcher();
  const auto on_puback = [=, this, broker = &broker_of(name)](bool is_success, Answer) {
    if (dies && watcher && watcher == broker->watcher() && scene_.now() - time < prompt_answer)
      scene_.contract.date_end(number, time - clock_margin, time);
    if (is_success) scene_.contract.acknowledge_end(number, time, scene_.now() + clock_margin);
  };
  if (dies) {
    broker_of(name).publish(device.has_mapped_will ? "gone/" + name : "site/" + name + "/availability",
                            "offline", on_puback);
  } else {
    broker_of(name).publish("site/" + name,
                            fmt::format(R"({{"value":{},"ts":{}}})", out_of_range,
                                        (scene_.clock.origin_unix + time) / millisecond),
                            on_puback);
  }
}

}  // namespace grove::sim
