#include "planner/weak_points.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/dominator_tree.hpp>
#include <tuple>
#include <utility>

#include "planner/network.h"

namespace grove {
namespace {

using Graph = boost::adjacency_list<boost::vecS, boost::vecS, boost::bidirectionalS>;

// By vertex: its own sensors and those of every vertex that it dominates.
std::vector<std::size_t> sensors_behind(const Graph& graph, std::vector<std::size_t> sensors) {
  const std::size_t none = Graph::null_vertex();
  std::vector<std::size_t> dominator(sensors.size(), none);
  boost::lengauer_tarjan_dominator_tree(
      graph, collector_node,
      boost::make_iterator_property_map(dominator.begin(), get(boost::vertex_index, graph)));
  std::vector<std::size_t> children_left(sensors.size());
  for (const std::size_t parent : dominator) {
    if (parent != none) ++children_left[parent];
  }
  for (std::size_t leaf = 0; leaf < sensors.size(); ++leaf) {
    for (std::size_t vertex = leaf; children_left[vertex] == 0 && dominator[vertex] != none;) {
      const std::size_t parent = std::exchange(dominator[vertex], none);
      sensors[parent] += sensors[vertex];
      --children_left[parent];
      vertex = parent;
    }
  }
  return sensors;
}

}  // namespace

// Links and segments become vertices too. A weak point is then one that lies on every path to a segment.
std::vector<WeakPoint> single_points_of_failure(const Campus& campus, const LinkRates& rates) {
  const std::size_t first_link = campus.nodes.size();
  const std::size_t first_segment = first_link + campus.links.size();
  std::vector<std::size_t> sensors(first_segment + campus.segments.size());
  Graph graph(sensors.size());
  // The library's dominators go wrong after an edge from a vertex that cannot be reached.
  const planning::Network network(campus, rates);
  for (const planning::Arc& arc : network.arcs) {
    boost::add_edge(arc.from, first_link + arc.link, graph);
    boost::add_edge(first_link + arc.link, arc.to, graph);
  }
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    sensors[first_segment + segment] = campus.segments[segment].sensors.size();
    for (const NodeId relay : campus.segments[segment].relays) {
      if (network.has_path[relay]) boost::add_edge(relay, first_segment + segment, graph);
    }
  }

  sensors = sensors_behind(graph, std::move(sensors));
  std::vector<WeakPoint> points;
  for (std::uint32_t vertex = collector_node + 1; vertex < first_segment; ++vertex) {
    if (sensors[vertex] == 0) continue;
    const bool is_link = vertex >= first_link;
    points.push_back({is_link ? WeakPoint::Kind::link : WeakPoint::Kind::relay,
                      static_cast<std::uint32_t>(is_link ? vertex - first_link : vertex), sensors[vertex]});
  }
  std::ranges::sort(points, [](const WeakPoint& a, const WeakPoint& b) {
    return std::tie(b.sensors, a.kind, a.id) < std::tie(a.sensors, b.kind, b.id);
  });
  return points;
}

void take_down(const Campus& campus, NodeId relay, LinkRates& rates) {
  for (std::size_t link = 0; link < campus.links.size(); ++link) {
    if (campus.links[link].a == relay || campus.links[link].b == relay) rates[link] = 0;
  }
}

}  // namespace grove
