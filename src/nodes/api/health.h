#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock_doubt.h"
#include "nodes/api/copy_health.h"
#include "nodes/api/network_health.h"
#include "nodes/api/replica_times.h"
#include "nodes/api/sensor_health.h"
#include "protocol/collector/detours.h"
#include "protocol/collector/leader.h"
#include "protocol/collector/outlier_watch.h"
#include "protocol/consensus/replica_status.h"
#include "results/result_store.h"

namespace grove {

// What health needs of a campus and takes a look at every sensor to find, so it is kept until an edit.
struct CampusOutline {
  explicit CampusOutline(const Campus& campus);

  std::vector<std::string> site_names;  // By segment.
  std::vector<SensorId> ends_of_alike_sensors;
};

// What the event loop knows, copied out of it.
struct LoopState {
  ReplicaStatus replica;
  LeaderStatus leader;
  Micros now = 0;  // By the leader's clock, like the log's times.
  ClockDoubt clock_doubt;
  std::vector<Micros> longest_turns;  // As ApiHost gives them.
  std::string link_use;               // As the Collector gives it.
  std::map<ReplicaId, std::string> peer_urls;
  std::map<ReplicaId, std::string> peer_releases;
  std::map<ReplicaId, std::string> backup_troubles;
  std::map<ReplicaId, std::string> peer_troubles;   // With their results.
  std::map<ReplicaId, ReplicaTimes> replica_times;  // Its own, and those of the replicas in reach.

  View view;  // The rest is empty until it has a timeline.
  Plan plan;  // No trees while a new campus waits for its first plan.
  LinkRates link_rates;
  Detours::ByRelay detours;
  SensorStates states;
  CopyHealth copies;
  RollCall roll_call;
  std::vector<std::string> restore_waits;
  Activity activity;
  std::vector<Outlier> outliers;
  std::shared_ptr<const CampusOutline> outline;
};

// One replica's account of the whole system.
struct Health : LoopState {
  Health(LoopState state, const ResultStore& store, const std::optional<Bound>& bound);

  bool ready() const {
    return leader.leading && !leader.surveying && !plan.trees.empty() && network.failed_relays.empty();
  }
  std::optional<double> filling_rounds_per_s() const { return network.filling_rounds_per_s(arriving_per_s); }
  bool is_cut_off(SegmentId segment) const {
    return segment < plan.home.size() && plan.home[segment] == no_node;
  }
  // Its gateway waits for another host, and a retirement would go on from the copy that is in reach.
  bool has_copy_left(SegmentId segment) const {
    const auto is_awaited = [&](const AwaitedSpare& spare) {
      return std::ranges::count(spare.segments, segment) > 0;
    };
    return std::ranges::binary_search(leader.findings.segments_with_survivor, segment) ||
           std::ranges::any_of(leader.findings.awaited_spares, is_awaited);
  }
  // Their numbers and segments, in order.
  std::vector<std::pair<std::uint64_t, SegmentId>> binding_leases() const;
  // The segments whose home has failed.
  std::vector<SegmentId> displaced_segments() const;
  // Those whose readings passed this failed relay, and now go around it.
  std::vector<SegmentId> rerouted_around(NodeId relay) const;

  double final_per_s = 0;
  DiskOutlook disk;
  double arriving_per_s = 0;  // Rounds with readings, final or not.
  std::optional<double> bound_rounds_per_s;
  NetworkHealth network;
  SensorHealth sensors;
  std::vector<Absence> behind;  // Taken from the absences, since their gateways are heard from.
  std::string why_not_final;
  std::vector<std::string> problems;
};

}  // namespace grove
