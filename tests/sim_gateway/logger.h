#pragma once

#include "sim_gateway/gateway_node.h"

namespace grove::sim {

// A sender of line protocol, like Telegraf. It flushes at its own period, to every gateway, and keeps its
// lines until it has had a reply.
class Logger {
 public:
  Logger(Stage& stage, std::deque<GatewayNode>& gateways, Micros period);

  void add(const SensorDiary& sensor, Utterance& said) { lines_.push_back({&sensor, &said}); }
  // It flushes often from now on.
  void hurry();
  // The time of the oldest line that it has, or never.
  Micros oldest() const;

 private:
  struct Line {
    const SensorDiary* sensor = nullptr;
    Utterance* said = nullptr;
  };

  void flush();
  void flush_after(Micros delay);

  Stage& stage_;
  std::deque<GatewayNode>& gateways_;
  Micros period_;
  std::uint64_t schedule_ = 0;  // Only the latest counts.
  std::deque<Line> lines_;
  std::uint64_t dropped_ = 0;  // How many lines came before those.
};

}  // namespace grove::sim
