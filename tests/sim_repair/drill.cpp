#include "sim_repair/drill.h"

#include "planner/bound.h"
#include "planner/paths.h"

namespace grove::sim {

Drill::Drill(std::uint64_t seed, CampusFile file, const Load& load, bool verbose)
    : world(seed, build_campus(file), 3, 100), file_(std::move(file)) {
  world.audited = false;
  world.verbose = verbose;
  const double bound = flow_bound(*world.campus, stated_rates(*world.campus)).rounds_per_s;
  world.workload = {.start = load.start,
                    .period = static_cast<Micros>(second / (load.share_of_bound * bound))};
  std::vector<SensorId> late;
  for (const Segment& segment : world.campus->segments) {
    std::vector<SensorId> on_time;
    for (const SensorId sensor : segment.sensors) {
      const bool is_late = static_cast<double>(world.random.below(1'000'000)) < load.late_share * 1e6;
      (is_late ? late : on_time).push_back(sensor);
    }
    if (!on_time.empty()) world.clients.emplace_back(world, world.workload, on_time, 0, no_round, 0);
  }
  is_victim_.resize(world.clients.size());
  for (const SensorId sensor : late) {
    world.clients.emplace_back(world, world.workload, std::vector{sensor}, 0, no_round,
                               world.random.between(30 * millisecond, load.lateness));
  }
}

const Ledger& Drill::newest_ledger() const {
  const Ledger* newest = nullptr;
  for (const ReplicaNode& replica : world.replicas) {
    if (!replica.host.up()) continue;
    if (replica.leads()) return replica.collector().ledger();
    newest = &replica.collector().ledger();
  }
  return *newest;
}

RelayNode& Drill::busiest_relay() {
  return world.relays[grove::busiest_relay(*world.campus, newest_ledger().plan()) - 1];
}

RelayNode& Drill::inner_relay() {
  for (;;) {
    const NodeId parent = world.random.among(newest_ledger().plan().trees.front().parent);
    if (parent != no_node && parent != collector_node) return world.relays[parent - 1];
  }
}

void Drill::note_victims(NodeId relay) {
  const Campus& campus = *world.campus;
  for (std::size_t index = 0; index < is_victim_.size(); ++index) {
    const SegmentId segment = campus.sensors[world.clients[index].sensors().front()].segment;
    if (depends_on(campus, newest_ledger().plan(), segment, relay)) is_victim_[index] = true;
  }
}

void Drill::kill(RelayNode& relay, Micros down_time) {
  if (!relay.host.running()) return;
  world.log("drill", "kills " + relay.host.identity().name);
  note_victims(relay.config.id);
  relay.crash(true);
  world.network.after(down_time, [&relay] { relay.start(); });
}

void Drill::pause(RelayNode& relay, Micros time) {
  world.log("drill", "pauses " + relay.host.identity().name);
  note_victims(relay.config.id);
  relay.host.set_paused(true);
  world.network.after(time, [&relay] { relay.host.set_paused(false); });
}

void Drill::kill_leader(Micros down_time) {
  world.log("drill", "kills the leader");
  make_all_victims();
  ReplicaNode& leader = *world.leader();
  leader.crash(false);
  world.network.after(down_time, [&leader] { leader.start(); });
}

void Drill::widen_a_link() {
  std::vector<CampusFile::LinkEntry*> links;
  for (CampusFile::LinkEntry& link : file_.links) {
    if (link.a == file_.collector || link.b == file_.collector) links.push_back(&link);
  }
  links[edits_ % links.size()]->mbps *= 2;
  apply();
}

void Drill::add_a_relay() {
  const CampusFile::LinkEntry like = file_.links.back();
  file_.links.push_back({file_.relays.emplace_back("added-" + std::to_string(edits_)), like.a, like.mbps});
  apply();
}

void Drill::apply() {
  world.log("drill", "edits the campus");
  ++edits_;
  world.leader()->propose_campus(apply_edit(*world.campus, build_campus(file_)));
}

Drill::Waits Drill::take_waits() {
  Waits waits;
  for (std::size_t index = 0; index < is_victim_.size(); ++index) {
    (is_victim_[index] ? waits.victims : waits.bystanders).push_back(world.clients[index].longest_wait());
    world.clients[index].forget_waits();
  }
  std::ranges::sort(waits.victims);
  std::ranges::sort(waits.bystanders);
  return waits;
}

std::uint64_t Drill::epochs() const {
  std::uint64_t count = 0;
  for (const ReplicaNode& replica : world.replicas)
    count += replica.host.up() ? replica.collector().leader_status().epochs_started : 0;
  return count;
}

std::uint64_t Drill::restarts() const {
  std::uint64_t count = 0;
  for (const ReplicaNode& replica : world.replicas) {
    if (!replica.host.up()) continue;
    const auto status = replica.collector().leader_status();
    count += status.restarts + status.refused_partials;  // Such a partial makes its sources start again.
  }
  return count;
}

Round Drill::final_below() const { return newest_ledger().final_below(); }

std::uint64_t Drill::saved_readings() const {
  std::uint64_t count = 0;
  for (const Client& client : world.clients)
    count += client.answered_rounds() * client.sensors().size() - client.refusals();
  return count;
}

Micros quantile(const std::vector<Micros>& sorted, double share) {
  return sorted.empty() ? 0
                        : sorted[static_cast<std::size_t>(share * static_cast<double>(sorted.size() - 1))];
}

}  // namespace grove::sim
