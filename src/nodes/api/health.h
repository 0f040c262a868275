#pragma once

#include <optional>
#include <string>
#include <vector>

#include "planner/bound.h"
#include "protocol/collector/leader.h"
#include "protocol/consensus/replica_status.h"
#include "results/round_reader.h"

namespace grove {

// What the event loop knows, copied out of it.
struct LoopState {
  struct SensorState {
    Round frontier = 0;
    bool expected = false;
    bool leased = false;
  };

  ReplicaStatus replica;
  LeaderStatus leader;

  View view;  // The rest is empty until it has a timeline.
  Plan plan;  // No trees while a new campus waits for its first plan.
  LinkRates link_rates;
  std::vector<SensorState> sensors;
};

struct LinkHealth {
  enum class State : std::uint8_t { up, slow, down };

  State state = State::up;
  double mbps = 0;
  double load = 0;  // The share of `mbps` in use, in the busier direction.
  bool limiting = false;
};

// One replica's account of the whole system.
struct Health : LoopState {
  Health(LoopState state, const RoundReader& reader, double measured_rounds_per_s,
         const std::optional<Bound>& bound, const std::string& index_trouble);

  bool ready() const {
    return leader.leading && !leader.surveying && !plan.trees.empty() && failed_relays.empty();
  }
  std::size_t count_links(LinkHealth::State state) const;

  double rounds_per_s = 0;
  std::optional<double> bound_rounds_per_s;
  std::vector<LinkHealth> links;  // By link of the campus.
  std::vector<NodeId> failed_relays;
  std::size_t sensor_count = 0;  // In service.
  std::size_t expected_count = 0;
  std::vector<SensorId> silent;
  std::vector<SensorId> awaited;  // Those that keep the round final_below open.
  std::string why_not_final;
  std::vector<std::string> problems;
};

}  // namespace grove
