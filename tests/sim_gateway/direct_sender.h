#pragma once

#include "sim_gateway/scene.h"

namespace grove::sim {

// A program that uses a library. It has a reading of each of its sensors in each round.
class DirectSender {
 public:
  // Keeps the reference. The sensors are of one segment.
  DirectSender(Scene& scene, const std::vector<SensorId>& sensors, bool binds);
  DirectSender(const DirectSender&) = delete;

  void say_goodbye();
  // Without a word.
  void quit();

  bool is_over() const { return !host_.up() || source_.stopped(); }
  const std::vector<SensorId>& sensors() const { return ids_; }
  std::uint64_t token() const { return token_; }

 private:
  void send_round();
  void on_verdicts(const VerdictRun& run);

  Scene& scene_;
  std::shared_ptr<const Campus> campus_ = scene_.world.campus;
  std::vector<SensorId> ids_;
  std::uint64_t token_ = scene_.random.bits() | 1;
  Host& host_;
  Source source_;
  bool is_leaving_ = false;
  std::map<Round, std::vector<contract::Reading>> rows_;
};

}  // namespace grove::sim
