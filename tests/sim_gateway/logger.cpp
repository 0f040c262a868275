#include "sim_gateway/logger.h"

#include <fmt/format.h>

#include "sim_gateway/gateway_process.h"

namespace grove::sim {

using Outcome = GatewayProcess::Outcome;

Logger::Logger(Scene& scene, std::deque<Gateway>& gateways, Micros period)
    : scene_(scene), gateways_(gateways), period_(period) {
  flush_after(scene.random.between(0, period));
}

void Logger::add(const std::string& sensor, const contract::Reading& reading, bool is_bad) {
  lines_.push_back(std::make_shared<Line>(Line{sensor, reading, is_bad, scene_.now() + 5 * second}));
}

void Logger::hurry() {
  period_ = std::min(period_, second);
  flush_after(0);
}

void Logger::flush_after(Micros delay) {
  scene_.world.network.after(delay, [this, schedule = ++schedule_] {
    if (schedule == schedule_) flush();
  });
}

void Logger::flush() {
  flush_after(scene_.random.between(period_ / 2, period_));
  std::erase_if(lines_, [](const auto& line) { return line->is_done; });
  if (lines_.empty()) return;
  for (Gateway& gateway : gateways_) {
    for (const GatewayMachine& machine : gateway.machines) {
      if (machine.has_inputs && machine.runs() && machine.process()->has_room({})) post(*machine.process());
    }
  }
}

void Logger::post(GatewayProcess& process) {
  std::string text;
  for (const auto& line : lines_) {
    fmt::format_to(std::back_inserter(text), "m,sensor={} value={} {}\n", line->sensor, line->reading.value,
                   scene_.clock.origin_unix + line->reading.time);
    if (!line->is_bad) scene_.contract.send(line->reading);
  }
  process.post(text, [this, lines = lines_](const GatewayProcess::Reply& reply, Answer answer) {
    const bool is_lost = scene_.random.one_in(5);
    for (const auto& line : lines) {
      const auto found = reply.find({line->sensor, scene_.clock.origin_unix + line->reading.time});
      line->is_done |= !is_lost && (found != reply.end() || line->is_bad || scene_.now() > line->kept_until);
      if (line->is_bad) continue;
      if (found == reply.end() || found->second == Outcome::refusal) {
        scene_.contract.refuse(line->reading);
      } else if (found->second == Outcome::success) {
        scene_.acknowledge(scene_.sensors.at(line->sensor), line->reading, answer.journal);
      }
    }
  });
}

}  // namespace grove::sim
