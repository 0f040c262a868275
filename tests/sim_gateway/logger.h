#pragma once

#include "sim_gateway/gateway_machine.h"

namespace grove::sim {

// A sender of line protocol, like Telegraf. It flushes at its own period, to every machine of every gateway.
// It keeps a line until one has judged it, or for a while if they do not know its sensor.
class Logger {
 public:
  // Keeps the references.
  Logger(Scene& scene, std::deque<Gateway>& gateways, Micros period);

  void add(const std::string& sensor, const contract::Reading& reading, bool is_bad = false);
  // It flushes often from now on.
  void hurry();

 private:
  struct Line {
    std::string sensor;
    contract::Reading reading;
    bool is_bad = false;
    Micros kept_until = 0;
    bool is_done = false;
  };

  void flush();
  void flush_after(Micros delay);
  void post(GatewayProcess& process);

  Scene& scene_;
  std::deque<Gateway>& gateways_;
  Micros period_;
  std::uint64_t schedule_ = 0;  // Only the latest counts.
  std::vector<std::shared_ptr<Line>> lines_;
};

}  // namespace grove::sim
