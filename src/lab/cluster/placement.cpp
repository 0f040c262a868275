#include "lab/cluster/placement.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

#include "lab/cluster/buildings.h"

namespace grove::lab {
namespace {

// A replica counts as this part of the work of all relays, since it takes in what all of them send.
constexpr unsigned replica_share_divisor = 16;
// Serving a link costs about as much as making and adding the readings of this many sensors.
constexpr double sensors_per_link = 8;

struct Piece {
  std::vector<NodeId> relays;
  double weight = 0;
};

std::vector<double> relay_weights(const Campus& campus) {
  std::vector<double> weights(campus.nodes.size());
  for (const Link& link : campus.links) {
    weights[link.a] += sensors_per_link;
    weights[link.b] += sensors_per_link;
  }
  for (const Segment& segment : campus.segments) {
    if (!segment.relays.empty()) weights[segment.relays[0]] += sensors_per_link + segment.sensors.size();
  }
  weights[collector_node] = 0;
  return weights;
}

// A group with no sensors is a backbone. Its links lead to every other host, which is too much for one.
std::vector<std::vector<NodeId>> scatter_backbone(const Campus& campus,
                                                  std::vector<std::vector<NodeId>> groups) {
  std::vector<bool> is_home(campus.nodes.size());
  for (const Segment& segment : campus.segments) {
    if (!segment.relays.empty()) is_home[segment.relays[0]] = true;
  }
  std::vector<std::vector<NodeId>> scattered;
  for (std::vector<NodeId>& relays : groups) {
    if (std::ranges::any_of(relays, [&](NodeId relay) { return is_home[relay]; })) {
      scattered.push_back(std::move(relays));
    } else {
      for (const NodeId relay : relays) scattered.push_back({relay});
    }
  }
  return scattered;
}

// Cuts a building into `count` runs of about equal weight, none of them empty.
void split(const Piece& building, std::size_t count, const std::vector<double>& weights,
           std::vector<Piece>& pieces) {
  auto next = building.relays.begin();
  double weight_left = building.weight;
  for (; count > 0; --count) {
    Piece& piece = pieces.emplace_back();
    const auto limit = building.relays.end() - (count - 1);
    do {
      piece.relays.push_back(*next);
      piece.weight += weights[*next++];
    } while (next != limit && (count == 1 || piece.weight + weights[*next] / 2 <= weight_left / count));
    weight_left -= piece.weight;
  }
}

std::vector<Piece> make_pieces(const Campus& campus, const std::vector<double>& weights, double total_weight,
                               unsigned host_count) {
  std::vector<Piece> buildings;
  for (std::vector<NodeId>& relays : scatter_backbone(campus, find_buildings(campus))) {
    Piece& building = buildings.emplace_back(Piece{std::move(relays)});
    for (const NodeId relay : building.relays) building.weight += weights[relay];
  }
  std::vector<std::size_t> counts(buildings.size(), 1);
  std::priority_queue<std::pair<double, std::size_t>> heaviest;
  const auto offer = [&](std::size_t index) {
    if (counts[index] < buildings[index].relays.size()) {
      heaviest.emplace(buildings[index].weight / counts[index], index);
    }
  };
  for (std::size_t index = 0; index < buildings.size(); ++index) offer(index);
  for (std::size_t total = buildings.size(); !heaviest.empty(); ++total) {
    const auto [weight, index] = heaviest.top();
    if (total >= host_count && weight <= 2 * total_weight / host_count) break;
    heaviest.pop();
    ++counts[index];
    offer(index);
  }
  std::vector<Piece> pieces;
  for (std::size_t index = 0; index < buildings.size(); ++index) {
    split(buildings[index], counts[index], weights, pieces);
  }
  return pieces;
}

}  // namespace

Placement place_relays(const Campus& campus, unsigned replica_count, unsigned host_count) {
  const std::vector<double> weights = relay_weights(campus);
  const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
  const unsigned first_host = host_count >= replica_share_divisor ? replica_count : 0;

  using Load = std::pair<double, unsigned>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> lightest;
  for (unsigned host = first_host; host < host_count; ++host) {
    lightest.emplace(host < replica_count ? total_weight / replica_share_divisor : 0, host);
  }
  std::vector<Piece> pieces = make_pieces(campus, weights, total_weight, host_count - first_host);
  std::ranges::sort(pieces, std::greater<>(),
                    [](const Piece& piece) { return std::pair(piece.weight, piece.relays[0]); });
  Placement placement(campus.nodes.size());
  for (const Piece& piece : pieces) {
    const auto [load, host] = lightest.top();
    lightest.pop();
    lightest.emplace(load + piece.weight, host);
    for (const NodeId relay : piece.relays) placement[relay] = host;
  }
  return placement;
}

void place_new_relays(const Campus& campus, Placement& placement) {
  if (placement.size() >= campus.nodes.size()) return;
  placement.resize(campus.nodes.size(), max_hosts);
  for (bool changed = true; std::exchange(changed, false);) {
    for (const Link& link : campus.links) {
      if ((placement[link.a] == max_hosts) == (placement[link.b] == max_hosts)) continue;
      placement[link.a] = placement[link.b] = std::min(placement[link.a], placement[link.b]);
      changed = true;
    }
  }
  std::ranges::replace(placement, max_hosts, 0U);
}

}  // namespace grove::lab
