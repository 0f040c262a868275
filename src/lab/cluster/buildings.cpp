#include "lab/cluster/buildings.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace grove::lab {
namespace {

using Neighbours = std::vector<std::vector<NodeId>>;
using Grouping = std::vector<unsigned>;  // By node.

constexpr unsigned no_building = 0;
// Newman's modularity is near 0 for a tag that ignores the links, and above this for one that follows them.
constexpr double least_modularity = 0.1;

// A relay has its home segments' value. One with none joins a group that has half of its neighbours.
Grouping group_by_tag(const Campus& campus, const Neighbours& neighbours, const std::string& tag) {
  std::map<std::string, unsigned> numbers;
  Grouping tagged(campus.nodes.size(), no_building);
  for (const Segment& segment : campus.segments) {
    const auto value = segment.tags.find(tag);
    if (segment.relays.empty() || value == segment.tags.end()) continue;
    tagged[segment.relays[0]] = numbers.try_emplace(value->second, numbers.size() + 1).first->second;
  }
  Grouping groups = tagged;
  for (NodeId relay = collector_node + 1; relay < groups.size(); ++relay) {
    if (tagged[relay] != no_building) continue;
    std::map<unsigned, std::size_t> votes;
    for (const NodeId neighbour : neighbours[relay]) ++votes[tagged[neighbour]];
    const std::size_t untagged = std::exchange(votes[no_building], 0);
    const auto [group, count] = *std::ranges::max_element(votes, {}, [](auto vote) { return vote.second; });
    const bool only_group = count + untagged == neighbours[relay].size();
    if (only_group || 2 * count >= neighbours[relay].size()) groups[relay] = group;
  }
  return groups;
}

double modularity(const Campus& campus, const Grouping& groups) {
  const double one_link = 1.0 / campus.links.size();
  std::map<unsigned, double> share_of_ends;
  double score = 0;
  for (const Link& link : campus.links) {
    if (groups[link.a] == groups[link.b] && groups[link.a] != no_building) score += one_link;
    share_of_ends[groups[link.a]] += one_link / 2;
    share_of_ends[groups[link.b]] += one_link / 2;
  }
  share_of_ends.erase(no_building);
  for (const auto& [group, share] : share_of_ends) score -= share * share;
  return score;
}

// The relays in preorder of a breadth-first tree from the collector, so each branch is one run.
std::vector<NodeId> branch_order(const Campus& campus, const Neighbours& neighbours) {
  std::vector<bool> reached(campus.nodes.size());
  Neighbours children(campus.nodes.size());
  std::vector<NodeId> queue{collector_node};
  reached[collector_node] = true;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const NodeId neighbour : neighbours[queue[next]]) {
      if (reached[neighbour]) continue;
      reached[neighbour] = true;
      children[queue[next]].push_back(neighbour);
      queue.push_back(neighbour);
    }
  }
  std::vector<NodeId> stack = children[collector_node];
  for (NodeId relay = 0; relay < reached.size(); ++relay) {
    if (!reached[relay] && !campus.nodes[relay].retired) stack.push_back(relay);
  }
  std::vector<NodeId> order;
  while (!stack.empty()) {
    order.push_back(stack.back());
    stack.pop_back();
    stack.insert(stack.end(), children[order.back()].begin(), children[order.back()].end());
  }
  return order;
}

}  // namespace

std::vector<std::vector<NodeId>> find_buildings(const Campus& campus) {
  Neighbours neighbours(campus.nodes.size());
  for (const Link& link : campus.links) {
    neighbours[link.a].push_back(link.b);
    neighbours[link.b].push_back(link.a);
  }
  std::set<std::string> tags;
  for (const Segment& segment : campus.segments) {
    for (const auto& [tag, value] : segment.tags) tags.insert(tag);
  }
  Grouping best(campus.nodes.size(), no_building);
  double best_score = least_modularity;
  for (const std::string& tag : tags) {
    Grouping groups = group_by_tag(campus, neighbours, tag);
    if (const double score = modularity(campus, groups); score > best_score) {
      best_score = score;
      best = std::move(groups);
    }
  }
  std::vector<std::vector<NodeId>> buildings(*std::ranges::max_element(best) + 1);
  for (const NodeId relay : branch_order(campus, neighbours)) buildings[best[relay]].push_back(relay);
  std::erase_if(buildings, [](const auto& relays) { return relays.empty(); });
  return buildings;
}

}  // namespace grove::lab
