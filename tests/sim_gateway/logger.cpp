#include "sim_gateway/logger.h"

#include <fmt/format.h>

namespace grove::sim {

Logger::Logger(Stage& stage, std::deque<GatewayNode>& gateways, Micros period)
    : stage_(stage), gateways_(gateways), period_(period) {
  flush_after(stage.random.between(0, period));
}

void Logger::hurry() {
  period_ = std::min(period_, 200 * millisecond);
  flush_after(0);
}

Micros Logger::oldest() const {
  Micros time = never;
  for (const Line& line : lines_) time = std::min(time, line.said->time);
  return time;
}

void Logger::flush_after(Micros delay) {
  stage_.network.after(delay, [this, schedule = ++schedule_] {
    if (schedule == schedule_) flush();
  });
}

void Logger::flush() {
  flush_after(period_);
  if (lines_.empty()) return;
  std::string text;
  for (const auto& [sensor, said] : lines_) {
    fmt::format_to(std::back_inserter(text), "m,sensor={} value={} {}\n", sensor->name, said->value,
                   said->time);
    said->first_sent_at = std::min(said->first_sent_at, true_clock_offset + stage_.network.now());
  }
  const auto on_reply = [this, lines = lines_,
                         end = dropped_ + lines_.size()](const GatewayNode::Reply& reply) {
    for (const auto& [sensor, said] : lines)
      said->hear(reply.is_success || reply.taken.contains({sensor->name, said->time}), reply.answer);
    if (stage_.random.one_in(5)) return;  // The reply is lost on its way.
    for (; dropped_ < end; ++dropped_) lines_.pop_front();
  };
  for (GatewayNode& gateway : gateways_) gateway.post(text, on_reply);
}

}  // namespace grove::sim
