#pragma once

#include <cstdint>

namespace grove::sim {

// Each loads a campus of thin links and strikes it with one kind of trouble. They throw Violation if a wait
// is too long or there is a repair that nothing called for, and return the readings saved.

// Nothing fails: packets are lost, processors are short, sensors are late, or the campus is edited.
std::uint64_t run_false_alarm_scenario(std::uint64_t seed, bool verbose);
// The false alarms' lost packets alone, with no needless repair allowed.
std::uint64_t run_lost_packets_scenario(std::uint64_t seed, bool verbose);
// Relays or the leader fail.
std::uint64_t run_repair_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
