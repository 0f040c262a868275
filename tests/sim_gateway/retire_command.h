#pragma once

#include "protocol/collector/retirement.h"
#include "sim_gateway/scene.h"

namespace grove::sim {

// One run of `grove retire`, in the API's steps. If it ends early, it is withdrawn.
class RetireCommand {
 public:
  // Keeps the references.
  RetireCommand(Scene& scene, ReplicaNode& leader, SensorSet sensors);
  // With `--gateway`.
  RetireCommand(Scene& scene, ReplicaNode& leader, JournalId journal);
  RetireCommand(const RetireCommand&) = delete;
  ~RetireCommand() { withdrawal_.request_stop(); }

  // False once it has succeeded or failed.
  bool advance();

 private:
  bool end(std::string_view outcome) const;

  Scene& scene_;
  ReplicaNode& leader_;
  const std::uint64_t term_ = leader_.disk.term();
  const SensorSet sensors_;
  const LifeCheck check_;
  std::stop_source withdrawal_;
  Retirement left_;
  std::optional<Micros> proposed_at_;
};

}  // namespace grove::sim
