#pragma once

#include "sim/world.h"

namespace grove::sim {

// Takes the lead from leaders, in a campus where nothing else fails, and demands that no source notices more
// than a wait.
class Elections {
 public:
  enum class Fault : std::uint8_t { killed, loses_power, frozen, deposed, stopped };
  static constexpr std::array faults{Fault::killed, Fault::loses_power, Fault::frozen, Fault::deposed,
                                     Fault::stopped};

  // All sources must have their leases. It takes the world's `on_applied` while it lives.
  explicit Elections(World& world);
  Elections(const Elections&) = delete;
  Elections& operator=(const Elections&) = delete;
  ~Elections() { world_.on_applied = nullptr; }

  // Whether one replica leads, and any other could take its place.
  bool can_strike();
  // The leader is back after `time`, or once its machine has booted. Runs the world until a replica leads,
  // and returns how long that took.
  Micros strike(Fault fault, Micros time);
  // Throws Violation.
  void check() const;

 private:
  std::uint64_t resent_rounds() const;

  World& world_;
  std::uint64_t resent_before_;
  LogIndex first_index_;
  bool has_granted_ = false;
};

}  // namespace grove::sim
