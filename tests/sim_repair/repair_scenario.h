#pragma once

#include <cstdint>

namespace grove::sim {

// Both load a campus of thin links and strike it with one kind of trouble. They throw Violation if a wait is
// too long or there is a repair that nothing called for, and return the readings saved.

// Nothing fails: packets are lost, processors are short, sensors are late, or the campus is edited.
std::uint64_t run_false_alarm_scenario(std::uint64_t seed, bool verbose);
// Relays or the leader fail.
std::uint64_t run_repair_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
