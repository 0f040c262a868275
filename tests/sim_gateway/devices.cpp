#include "sim_gateway/devices.h"

#include <fmt/core.h>

#include "sim_gateway/site_plan.h"
#include "sim_gateway/tally.h"

namespace grove::sim {

using Kind = Utterance::Kind;

Devices::Devices(Stage& stage, Diary& diary, std::deque<GatewayNode>& gateways, BrokerNode* broker,
                 Micros longest_flush)
    : stage_(stage), random_(stage.random), diary_(diary), broker_(broker) {
  for (std::int64_t left = random_.between(1, 3); left > 0; --left) {
    const Micros period = random_.pick({100, 100, 300, 1000, 3000, 10'000, 60'000, 120'000}) * millisecond;
    loggers_.emplace_back(stage, gateways,
                          period <= longest_flush ? period : random_.between(second, longest_flush));
  }
  follow_campus();
}

void Devices::follow_campus() {
  const Campus& campus = *stage_.campus;
  std::vector<SensorDiary*> of_edge;
  for (; known_ids_ < campus.sensors.size(); ++known_ids_) {
    const Sensor& sensor = campus.sensors[known_ids_];
    const std::string& metric = campus.metric_of(known_ids_).name;
    if (!is_for_gateways(metric)) continue;
    const auto [entry, is_new] =
        diary_.sensors.try_emplace(sensor.name, sensor.name, sensor.hold, metric != untimed_metric);
    if (!is_new) {
      tally(Sight::move);
    } else if (sensor.name.starts_with(sparkplug_prefix)) {
      of_edge.push_back(&entry->second);
    } else {
      add_device(entry->second);
    }
  }
  if (!of_edge.empty()) edge_.emplace(stage_, *broker_, of_edge);
}

void Devices::add_device(SensorDiary& sensor) {
  Device& device = devices_.emplace_back(&sensor);
  if (broker_ == nullptr || (sensor.has_times && random_.one_in(2))) device.logger = &random_.among(loggers_);
  sensor.has_logger = device.logger != nullptr;
  device.reports_one_in = sensor.hold > 0 ? random_.pick({2, 5, 15}) : random_.pick({1, 1, 1, 2, 20});
  device.has_faults = sensor.hold > 0 && !random_.one_in(3);
  device.has_mapped_will = random_.one_in(2);
  // Deaths and bad values take effect in their order of arrival.
  if (sensor.has_times && !device.has_faults)
    device.longest_delay = random_.pick<Micros>({0, 0, 0, 200 * millisecond, 4 * second});
}

void Devices::start() { run_round(diary_.clock.round_at(true_clock_offset + stage_.network.now()) + 1); }

void Devices::run_round(Round round) {
  // Stamps are whole milliseconds, and leave room for a second one.
  const Micros time =
      diary_.start_of(round) + random_.below(diary_.clock.period / millisecond - 1) * millisecond;
  stage_.network.at(time - true_clock_offset, [=, this] {
    if (is_stopped_) return;
    follow_campus();
    for (const Device& device : devices_) act(device, time);
    if (edge_) edge_->act(time, !is_calm_);
    run_round(round + 1);
  });
}

void Devices::act(const Device& device, Micros time) {
  if (!random_.one_in(device.reports_one_in)) return;
  SensorDiary& sensor = *device.diary;
  if (device.has_faults && random_.one_in(4))
    return send(
        device,
        say(sensor, device.logger == nullptr && !random_.one_in(3) ? Kind::death : Kind::bad_value, time));
  Utterance& said = say(sensor, Kind::value, time);
  if (is_calm_ || device.longest_delay == 0) {
    send(device, said);
  } else {
    ++stragglers_;
    stage_.network.after(random_.between(0, device.longest_delay), [this, &device, &said] {
      --stragglers_;
      send(device, said);
    });
  }
  if (sensor.hold == 0 && random_.one_in(30)) send(device, say(sensor, Kind::value, time + millisecond));
}

void Devices::send(const Device& device, Utterance& said) {
  const SensorDiary& sensor = *device.diary;
  if (device.logger != nullptr) return device.logger->add(sensor, said);
  said.first_sent_at = true_clock_offset + stage_.network.now();
  const auto on_puback = std::bind_front(&Utterance::hear, &said);
  if (said.kind == Kind::death) {
    broker_->publish(device.has_mapped_will ? "gone/" + sensor.name : "site/" + sensor.name + "/availability",
                     "offline", on_puback);
  } else {
    broker_->publish("site/" + sensor.name,
                     sensor.has_times
                         ? fmt::format(R"({{"value":{},"ts":{}}})", said.value, said.time / millisecond)
                         : std::to_string(said.value),
                     on_puback);
  }
}

void Devices::calm_down() {
  is_calm_ = true;
  std::ranges::for_each(loggers_, &Logger::hurry);
}

bool Devices::have_answers_before(Micros time) const {
  return stragglers_ == 0 && (broker_ == nullptr || broker_->is_idle() || !is_stopped_) &&
         std::ranges::all_of(loggers_, [&](const Logger& logger) { return logger.oldest() >= time; });
}

}  // namespace grove::sim
