#include "nodes/api/status_json.h"

#include <nlohmann/json.hpp>
#include <numeric>

namespace grove {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_listed = 100;
constexpr std::size_t busiest_listed = 5;

template <class Named>
Json names_json(const std::vector<std::uint32_t>& ids, const std::vector<Named>& all) {
  Json names = Json::array();
  for (std::size_t i = 0; i < std::min(ids.size(), max_listed); ++i) names.push_back(all[ids[i]].name);
  return {{"count", ids.size()}, {"names", std::move(names)}};
}

Json nodes_json(const std::vector<NodeId>& nodes) {
  Json list = Json::array();
  for (const NodeId node : nodes) list.push_back(node == no_node ? Json() : Json(node));
  return list;
}

Json replica_json(const ReplicaStatus& replica) {
  Json replicas = Json::array({{{"number", replica.id}, {"connected", true}}});
  for (const auto& peer : replica.peers)
    replicas.push_back({{"number", peer.id}, {"connected", peer.connected}});
  std::ranges::sort(replicas.get_ref<Json::array_t&>(), {},
                    [](const Json& one) { return one["number"].get<ReplicaId>(); });
  return {{"number", replica.id},
          {"role", replica.role},
          {"leader", replica.leader == 0 ? Json() : Json(replica.leader)},
          {"term", replica.term},
          {"waiting", replica.trouble.empty() ? Json() : Json(replica.trouble)},
          {"commit_index", replica.commit_index},
          {"applied_index", replica.applied_index},
          {"replicas", std::move(replicas)}};
}

Json campus_json(const Timeline& timeline) {
  const Campus& campus = *timeline.campus;
  std::map<MetricId, Json> metrics;
  std::size_t series_count = 0;
  for (const Series& series : campus.series) {
    if (series.sensor_count == 0) continue;
    ++series_count;
    if (metrics.contains(series.metric)) continue;
    const Metric& metric = campus.metrics[series.metric];
    metrics[series.metric] = {{"name", metric.name}, {"unit", metric.unit}};
  }
  Json listed = Json::array();
  for (auto& [id, metric] : metrics) listed.push_back(std::move(metric));
  return {{"name", campus.name},         {"version", campus.version},
          {"group_by", campus.group_by}, {"metrics", std::move(listed)},
          {"series", series_count},      {"origin_unix_us", timeline.origin_unix},
          {"round_us", timeline.period}, {"grace_s", static_cast<double>(campus.grace) / second}};
}

Json rounds_json(const Health& health) {
  return {{"first_kept", health.view.first_round},
          {"final_below", health.view.final_below},
          {"highest", health.view.open_rounds().end},
          {"per_s", health.rounds_per_s},
          {"bound_per_s", health.bound_rounds_per_s ? Json(*health.bound_rounds_per_s) : Json()},
          {"planned_per_s", health.plan.rounds_per_s},
          {"why_not_final", health.why_not_final},
          {"waiting_for", names_json(health.awaited, health.view.campus().sensors)}};
}

template <class Wanted>
Json links_json(const Health& health, std::span<const std::size_t> order, std::size_t most, Wanted wanted) {
  constexpr const char* state_names[] = {"up", "slow", "down"};
  const Campus& campus = health.view.campus();
  Json list = Json::array();
  for (const std::size_t i : order) {
    const LinkHealth& link = health.links[i];
    if (list.size() == most || !wanted(link)) continue;
    list.push_back({{"a", campus.nodes[campus.links[i].a].name},
                    {"b", campus.nodes[campus.links[i].b].name},
                    {"stated_mbps", campus.links[i].mbps},
                    {"mbps", link.mbps},
                    {"state", state_names[static_cast<std::size_t>(link.state)]},
                    {"load", link.load},
                    {"limiting", link.limiting}});
  }
  return list;
}

std::vector<std::size_t> file_order(const Health& health) {
  std::vector<std::size_t> order(health.links.size());
  std::iota(order.begin(), order.end(), 0);
  return order;
}

Json link_summary_json(const Health& health) {
  using enum LinkHealth::State;
  std::vector<std::size_t> by_load = file_order(health);
  std::ranges::sort(by_load, {}, [&](std::size_t i) { return std::pair(-health.links[i].load, i); });
  return {{"total", health.links.size()},
          {"down", health.count_links(down)},
          {"slow", health.count_links(slow)},
          {"troubled", links_json(health, by_load, max_listed, [](auto& link) { return link.state != up; })},
          {"limiting", links_json(health, by_load, max_listed, [](auto& link) { return link.limiting; })},
          {"busiest", links_json(health, by_load, busiest_listed, [](auto& link) { return link.load > 0; })}};
}

Json map_json(const Health& health) {
  const Campus& campus = health.view.campus();
  struct Place {
    std::size_t sensors = 0;
    std::size_t silent = 0;
    const Tags* tags = nullptr;
  };
  std::vector<Place> places(campus.nodes.size());
  for (const Segment& segment : campus.segments) {
    if (segment.relays.empty()) continue;
    Place& place = places[segment.relays.front()];
    place.sensors += segment.sensors.size();
    if (place.tags == nullptr) place.tags = &segment.tags;
  }
  for (const SensorId id : health.silent)
    ++places[campus.segments[campus.sensors[id].segment].relays.front()].silent;

  Json nodes = Json::array();
  for (NodeId node = 0; node < places.size(); ++node) {
    const bool failed = std::ranges::binary_search(health.failed_relays, node);
    nodes.push_back({{"name", campus.nodes[node].name},
                     {"state", campus.nodes[node].retired ? "retired"
                               : failed                   ? "failed"
                                                          : "up"},
                     {"sensors", places[node].sensors},
                     {"silent", places[node].silent},
                     {"tags", places[node].tags != nullptr ? *places[node].tags : Tags()}});
  }
  Json trees = Json::array();
  for (const Tree& tree : health.plan.trees) {
    trees.push_back({{"share", tree.share}, {"parent", nodes_json(tree.parent)}});
  }
  return {{"nodes", std::move(nodes)},
          {"links", links_json(health, file_order(health), health.links.size(), [](auto&) { return true; })},
          {"trees", std::move(trees)},
          {"homes", nodes_json(health.plan.home)}};
}

}  // namespace

std::string status_json(const Health& health, bool with_map) {
  Json status = {
      {"ready", health.ready()}, {"problems", health.problems}, {"replica", replica_json(health.replica)}};
  if (health.view.timeline) {
    const Campus& campus = health.view.campus();
    Json shares = Json::array();
    for (const Tree& tree : health.plan.trees) shares.push_back(tree.share);
    status["campus"] = campus_json(*health.view.timeline);
    status["rounds"] = rounds_json(health);
    status["plan"] = {{"epoch", health.leader.epoch},
                      {"epochs_started", health.leader.epochs_started},
                      {"surveying", health.leader.surveying},
                      {"planning", health.leader.planning},
                      {"tree_shares", shares}};
    status["relays"] = {{"total", std::ranges::count(campus.nodes, false, &Node::retired) - 1},
                        {"failed", names_json(health.failed_relays, campus.nodes)}};
    status["links"] = link_summary_json(health);
    status["sensors"] = {{"total", health.sensor_count},
                         {"expected", health.expected_count},
                         {"silent", names_json(health.silent, campus.sensors)}};
    if (with_map) status["map"] = map_json(health);
  }
  return status.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace grove
