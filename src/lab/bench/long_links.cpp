#include "lab/bench/long_links.h"

#include <fmt/core.h>

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/dijkstra_shortest_paths.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

namespace grove::bench {
namespace {

using nlohmann::json;

constexpr double longest_round_trip_ms = 10'000;
constexpr double most_loss = 0.5;

double number_of(const json& link, const char* field, double most) {
  const json value = link.value(field, json(0));
  if (!value.is_number() || value < 0 || value > most) {
    throw UserError(fmt::format(R"(the link from {} to {}: "{}" must be a number from 0 to {})",
                                link.at("a").dump(), link.at("b").dump(), field, most));
  }
  return value;
}

}  // namespace

std::vector<lab::LongLink> read_long_links(const Campus& campus, std::string_view text) {
  std::map<std::string, NodeId> nodes;
  for (NodeId id = 0; id < campus.nodes.size(); ++id) nodes[campus.nodes[id].name] = id;
  const json file = json::parse(text);
  std::vector<lab::LongLink> links;
  for (const json& link : file.at("links")) {
    const Micros round_trip = std::llround(number_of(link, "x-rtt-ms", longest_round_trip_ms) * millisecond);
    const double loss = number_of(link, "x-loss", most_loss);
    if (round_trip > 0 || loss > 0)
      links.push_back({nodes.at(link.at("a")), nodes.at(link.at("b")), round_trip, loss});
  }
  return links;
}

std::vector<Micros> round_trips_of_segments(const Campus& campus, std::span<const lab::LongLink> links) {
  std::map<std::pair<NodeId, NodeId>, Micros> round_trips;
  for (const lab::LongLink& link : links) round_trips[std::minmax(link.a, link.b)] = link.round_trip;
  boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS, boost::no_property,
                        boost::property<boost::edge_weight_t, Micros>>
      graph(campus.nodes.size());
  for (const Link& link : campus.links)
    boost::add_edge(link.a, link.b, round_trips[std::minmax(link.a, link.b)], graph);
  std::vector<Micros> of_node(campus.nodes.size());
  boost::dijkstra_shortest_paths(graph, collector_node, boost::distance_map(of_node.data()));

  std::vector<Micros> of_segment;
  of_segment.reserve(campus.segments.size());
  for (const Segment& segment : campus.segments)
    of_segment.push_back(segment.relays.empty() ? 0 : of_node[segment.relays.front()]);
  return of_segment;
}

}  // namespace grove::bench
