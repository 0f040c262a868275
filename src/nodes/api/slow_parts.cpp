#include "nodes/api/slow_parts.h"

#include <fmt/format.h>

#include <array>

#include "nodes/api/phrases.h"

namespace grove {
namespace {

// As in GroveReplicaBehind.
constexpr Micros remarkable_lag = 30 * second;

struct Words {
  std::string_view cause;
  std::string_view symptom;
};

Words words_for(Ailment ailment) {
  constexpr std::array<Words, 4> words{{{},
                                        {"disk", "its disk takes far longer to sync than the others'"},
                                        {"processor", "it gets too little processor time"},
                                        {"network", "its network loses or delays packets"}}};
  return words.at(static_cast<std::size_t>(ailment));
}

double in_seconds(Micros time) { return static_cast<double>(time) / second; }

}  // namespace

std::vector<SlowPart> slow_parts(const Health& health) {
  std::vector<SlowPart> parts;
  for (const auto& [id, times] : health.replica_times) {
    if (times.vitals.ailment == Ailment::none) continue;
    const auto [cause, symptom] = words_for(times.vitals.ailment);
    parts.push_back({"replica", std::to_string(id), std::string(cause), times.gives_way,
                     fmt::format("Replica {} is slow: {}. {}", id, symptom,
                                 times.gives_way ? "It leaves the lead to others until it is well."
                                                 : "The others cannot do without it.")});
  }
  for (const SlowRelay& slow : health.leader.findings.slow_relays) {
    // The leader may have an edit that this replica has yet to apply.
    if (!health.view.timeline || slow.relay >= health.view.campus().nodes.size()) continue;
    const std::string& name = health.view.campus().nodes[slow.relay].name;
    const auto [cause, symptom] = words_for(slow.ailment);
    parts.push_back(
        {"relay", name, std::string(cause), slow.is_passed_over,
         fmt::format("Relay {} is slow: {}. {}", name, symptom,
                     slow.is_passed_over ? "Readings go around it until it is well."
                                         : "It stays in use, since no other path can carry its readings.")});
  }
  return parts;
}

bool is_passed_over(const Health& health, NodeId relay) {
  return std::ranges::any_of(health.leader.findings.slow_relays, [&](const SlowRelay& slow) {
    return slow.relay == relay && slow.is_passed_over;
  });
}

std::optional<Micros> lag_of(const Health& health, ReplicaId replica) {
  const auto leader = health.replica_times.find(health.replica.leader);
  if (leader == health.replica_times.end()) return std::nullopt;
  if (replica == leader->first) return 0;
  const auto lag = leader->second.lags.find(replica);
  return lag == leader->second.lags.end() ? std::nullopt : std::optional(lag->second);
}

std::vector<std::string> slowness_problems(const Health& health) {
  std::vector<std::string> problems;
  for (SlowPart& part : slow_parts(health)) problems.push_back(std::move(part.sentence));
  // Those that are out of reach have a problem of their own.
  for (const auto& [id, times] : health.replica_times) {
    if (const Micros lag = lag_of(health, id).value_or(0); lag > remarkable_lag)
      problems.push_back(fmt::format("Replica {} is {} behind the leader.", id, length_text(lag)));
  }
  return problems;
}

void add_slowness_metrics(const Health& health, PrometheusText& out) {
  const auto found = health.replica_times.find(health.replica.id);
  const ReplicaTimes own = found == health.replica_times.end() ? ReplicaTimes() : found->second;
  out.single("grove_syncs_total", "Writes to this replica's log, each with its sync.", own.syncs.count);
  out.single("grove_sync_seconds_total", "The time that they took.", in_seconds(own.syncs.total));
  out.single("grove_commits_total", "Commits that this replica has waited for as the leader.",
             own.commits.count);
  out.single("grove_commit_seconds_total", "The time that they took, from proposing to applying.",
             in_seconds(own.commits.total));
  out.metric("grove_replica_lag_seconds",
             "How far each other replica is behind this one, if this one leads.");
  for (const auto& [id, lag] : own.lags) out.sample(in_seconds(lag), {{"replica", std::to_string(id)}});
  out.metric("grove_slow_part", "1 for a replica or a relay that is far slower than its peers.");
  for (const SlowPart& part : slow_parts(health))
    out.sample(1, {{"kind", part.kind}, {"name", part.name}, {"cause", part.cause}});
}

}  // namespace grove
