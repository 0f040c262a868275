#include "nodes/api/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "planner/trees.h"

namespace grove {
namespace {

constexpr Micros silence = 10 * second;
constexpr Round min_silent_rounds = 3;
constexpr Round max_silent_rounds = 400;
constexpr std::size_t max_names_in_sentence = 3;

template <class Ids, class Named>
std::vector<std::string> names_of(const Ids& ids, const std::vector<Named>& all) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const auto id : ids) names.push_back(all[id].name);
  return names;
}

std::string some_of(const std::vector<std::string>& names) {
  const std::size_t shown = std::min(names.size(), max_names_in_sentence);
  return fmt::format("{}{}", fmt::join(std::span(names).first(shown), ", "),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

// By link, the bits that a round puts on it in its busier direction, in the flow model.
std::vector<double> bits_per_round(const Campus& campus, const LinkRates& rates, const Plan& plan) {
  const planning::Network network(campus, rates);
  std::vector<double> by_arc(network.arcs.size());
  for (const Tree& tree : plan.trees) {
    planning::UpArcs up(network.node_count(), planning::no_arc);
    for (planning::ArcId arc = 0; arc < network.arcs.size(); ++arc) {
      if (tree.parent[network.arcs[arc].from] == network.arcs[arc].to) up[network.arcs[arc].from] = arc;
    }
    const std::vector<double> bits = planning::bits_sent(network, up);
    for (NodeId node = 0; node < up.size(); ++node) {
      if (up[node] != planning::no_arc) by_arc[up[node]] += tree.share * bits[node];
    }
  }
  std::vector<double> by_link(campus.links.size());
  for (planning::ArcId arc = 0; arc < by_arc.size(); ++arc) {
    by_link[network.arcs[arc].link] = std::max(by_link[network.arcs[arc].link], by_arc[arc]);
  }
  return by_link;
}

void assess_network(Health& health, const std::optional<Bound>& bound) {
  const Campus& campus = health.view.campus();
  const LinkRates stated = stated_rates(campus);
  const bool has_plan = !health.plan.trees.empty();
  const LinkRates& rates = has_plan ? health.link_rates : stated;
  const std::vector<double> bits = bits_per_round(campus, rates, health.plan);
  for (std::size_t link = 0; link < rates.size(); ++link) {
    using enum LinkHealth::State;
    const LinkHealth::State state = rates[link] <= 0 ? down : rates[link] < stated[link] ? slow : up;
    const double load = state == down ? 0 : bits[link] * health.rounds_per_s / (rates[link] * 1e6);
    health.links.push_back({state, rates[link], load});
  }
  if (bound) {
    health.bound_rounds_per_s = bound->rounds_per_s;
    for (const LimitingLink& limiting : bound->links) health.links[limiting.link].limiting = true;
  }
  // The campus may itself leave a relay with no sensors unconnected.
  const std::vector<bool> has_path = planning::Network(campus, stated).has_path;
  for (NodeId node = collector_node + 1; has_plan && node < campus.nodes.size(); ++node) {
    if (has_path[node] && health.plan.trees.front().parent[node] == no_node)
      health.failed_relays.push_back(node);
  }
}

// By sensor, whether it is missing from all of the last `count` final rounds up to the newest reading.
std::vector<bool> find_skipping(Health& health, const RoundReader& reader, Round count) {
  const View& view = health.view;
  std::vector<bool> skipping(health.sensors.size());
  try {
    const std::optional<Round> last = reader.last_with_reading(view, view.final_rounds());
    if (!last) return skipping;
    const RoundRange rounds{*last + 1 - std::min(*last + 1 - view.first_round, count), *last + 1};
    for (const SensorId sensor : reader.missing(view, rounds)) skipping[sensor] = true;
  } catch (const std::runtime_error& error) {
    // The status matters most when the disk is failing.
    health.problems.push_back(fmt::format("Recent results cannot be read: {}.", error.what()));
  }
  return skipping;
}

// A sensor is silent if it has no source, lags far behind the others, or has skipped every recent round.
void assess_sensors(Health& health, const RoundReader& reader) {
  const View& view = health.view;
  const Round recent =
      std::clamp<Round>(silence / view.timeline->period, min_silent_rounds, max_silent_rounds);
  const std::vector<bool> skipping = find_skipping(health, reader, recent);
  std::vector<Round> frontiers = {0};
  for (const LoopState::SensorState& sensor : health.sensors) {
    if (sensor.expected && sensor.leased) frontiers.push_back(sensor.frontier);
  }
  std::ranges::nth_element(frontiers, frontiers.begin() + std::ssize(frontiers) / 2);
  const Round median = frontiers[frontiers.size() / 2];
  const Round far = std::max(recent, static_cast<Round>(health.rounds_per_s * silence / second));

  for (SensorId id = 0; id < health.sensors.size(); ++id) {
    if (view.campus().sensors[id].retired()) continue;
    const LoopState::SensorState& sensor = health.sensors[id];
    ++health.sensor_count;
    health.expected_count += sensor.expected ? 1 : 0;
    if (sensor.expected && sensor.frontier <= view.final_below) health.awaited.push_back(id);
    if (!sensor.expected || !sensor.leased || skipping[id] || sensor.frontier + far < median) {
      health.silent.push_back(id);
    }
  }
}

std::string explain_wait(const Health& health) {
  const Campus& campus = health.view.campus();
  const Round round = health.view.final_below;
  if (health.replica.leader == 0)
    return fmt::format("Round {} waits for the replicas to elect a leader.", round);
  if (health.view.reached <= round)
    return fmt::format("No reading of round {} or later has been saved.", round);

  std::set<SegmentId> segments;
  for (const SensorId sensor : health.awaited) segments.insert(campus.sensors[sensor].segment);
  const std::vector<std::string> names = names_of(segments, campus.segments);
  const auto cut_off = std::ranges::count_if(health.awaited, [&](SensorId sensor) {
    return !health.plan.home.empty() && health.plan.home[campus.sensors[sensor].segment] == no_node;
  });
  const auto sourceless =
      std::ranges::count_if(health.awaited, [&](SensorId sensor) { return !health.sensors[sensor].leased; });
  std::string why = fmt::format("Round {} waits for {} of {}.", round,
                                counted(health.awaited.size(), "sensor"), some_of(names));
  if (cut_off != 0) why += fmt::format(" No path leads from {} of them to the collector.", cut_off);
  if (sourceless != 0) why += fmt::format(" No source has attached for {} of them.", sourceless);
  if (std::ranges::find_first_of(health.awaited, health.silent) != health.awaited.end()) {
    why += fmt::format(" They have a grace of {} s, which `grove retire` cuts short.",
                       static_cast<double>(campus.grace) / second);
  }
  return why;
}

void list_replica_problems(const ReplicaStatus& replica, std::vector<std::string>& problems) {
  if (!replica.trouble.empty())
    problems.push_back(fmt::format("Replica {}: {}", replica.id, replica.trouble));
  if (!replica.has_room) problems.push_back(fmt::format("The disk of replica {} is full.", replica.id));
  for (const ReplicaStatus::PeerStatus& peer : replica.peers) {
    if (!peer.connected) {
      problems.push_back(fmt::format("Replica {} cannot reach replica {}.", replica.id, peer.id));
    } else if (!peer.has_room && replica.leader == replica.id) {
      problems.push_back(fmt::format("The disk of replica {} is full.", peer.id));
    }
  }
}

void list_campus_problems(Health& health) {
  const Campus& campus = health.view.campus();
  const auto report = [&](const std::vector<std::string>& names, std::string_view noun,
                          std::string_view what) {
    if (names.empty()) return;
    health.problems.push_back(fmt::format("{} {}: {}.", counted(names.size(), noun), what, some_of(names)));
  };
  if (health.plan.trees.empty()) health.problems.emplace_back("The leader has yet to make a plan.");
  report(names_of(health.failed_relays, campus.nodes), "relay", "with no path to the collector");
  std::vector<std::string> down;
  std::vector<std::string> slow;
  for (std::size_t i = 0; i < health.links.size(); ++i) {
    if (health.links[i].state == LinkHealth::State::up) continue;
    const Link& link = campus.links[i];
    const std::string name = campus.nodes[link.a].name + " to " + campus.nodes[link.b].name;
    if (health.links[i].state == LinkHealth::State::down) {
      down.push_back(name);
    } else {
      slow.push_back(fmt::format("{} ({:.3g} of {} Mbit/s)", name, health.links[i].mbps, link.mbps));
    }
  }
  report(down, "link", "down");
  report(slow, "link", "slower than stated");
  report(names_of(health.silent, campus.sensors), "sensor", "silent");
}

}  // namespace

Health::Health(LoopState state, const RoundReader& reader, double measured_rounds_per_s,
               const std::optional<Bound>& bound, const std::string& index_trouble)
    : LoopState(std::move(state)), rounds_per_s(measured_rounds_per_s) {
  list_replica_problems(replica, problems);
  if (!index_trouble.empty()) problems.push_back(fmt::format("Replica {}: {}", replica.id, index_trouble));
  if (!view.timeline) return;
  assess_network(*this, bound);
  assess_sensors(*this, reader);
  why_not_final = explain_wait(*this);
  list_campus_problems(*this);
}

std::size_t Health::count_links(LinkHealth::State state) const {
  return static_cast<std::size_t>(std::ranges::count(links, state, &LinkHealth::state));
}

}  // namespace grove
