#pragma once

#include <unordered_set>

#include "contract/contract.h"
#include "sim/world.h"
#include "sim_gateway/gateway_scenario.h"

namespace grove::sim {

// The Unix time at which the network's time is 0.
inline constexpr Micros true_clock_offset = 1'800'000'000 * second;
// The greatest error of a replica's clock, and the lesser one of a gateway's.
inline constexpr Micros replica_clock_error = second;
inline constexpr Micros slow_clock_error = 2 * second;
inline constexpr Micros longest_device_lead = 8 * second;
// How far from the truth a gateway may date an arrival.
inline constexpr Micros clock_margin = slow_clock_error + replica_clock_error;

// A gateway's word that it has stored a message.
struct Answer {
  contract::Giver journal = 0;
};

// What all parts of one run share. Its times count from the start of round 0.
struct Scene {
  struct SensorState {
    contract::Sensor number = 0;
    std::string segment;  // In the operator's campus. Empty if that lacks it.
    std::string metric;
    Micros hold = 0;
    Micros newest_success = -1;
  };

  Scene(World& world, std::uint64_t seed)
      : world(world), is_plain(seed >= first_plain_seed), always_restores(seed >= first_restoring_seed) {}

  Micros now() const { return true_clock_offset + world.network.now() - clock.origin_unix; }
  Round round() const { return std::max<Micros>(now(), 0) / clock.period; }
  // It fits every metric. No two are equal, and their sums seldom are.
  contract::Value new_value() {
    const contract::Value value = 2 * random.below(value_count);
    return values.insert(value).second ? value : new_value();
  }
  // Null unless a replica leads and knows all that is committed.
  ReplicaNode* leader() {
    const auto found = std::ranges::find_if(world.replicas, [&](const ReplicaNode& replica) {
      return replica.leads() && replica.applied_index() >= std::max<LogIndex>(committed_index, 1) &&
             replica.collector().ledger().campus();
    });
    return found == world.replicas.end() ? nullptr : &*found;
  }
  // Or else nobody can tell.
  bool is_restoring() {
    const ReplicaNode* const node = leader();
    if (node == nullptr) return true;
    const RollCall& roll_call = node->collector().ledger().roll_call();
    return roll_call.is_open() || !node->collector().ledger().seats().unheard().empty() ||
           roll_call.history() != history_of(node->disk.term());
  }
  void acknowledge(SensorState& sensor, const contract::Reading& reading, contract::Giver giver) {
    sensor.newest_success = std::max(sensor.newest_success, reading.time);
    givers.insert(giver);
    contract.acknowledge(reading, giver, now() + clock_margin);
  }
  void doubt_all_holds() { contract.doubt_all_holds(); }

  static constexpr std::uint64_t value_count = 500'000'000;

  World& world;
  const bool is_plain;
  const bool always_restores;
  Random& random = world.random;
  contract::Contract contract{world.campus->round_period};
  RoundClock clock;
  LogIndex committed_index = 0;
  HistoryId history = 0;  // Of the last restore.
  std::map<std::string, SensorState, std::less<>> sensors;
  std::set<contract::Giver> givers;
  std::unordered_set<contract::Value> values;
};

}  // namespace grove::sim
