#include "planner/subtrees.h"

#include <algorithm>

#include "planner/trees.h"

namespace grove::planning {

std::uint32_t Subtree::homes_of(std::uint32_t series_class) const {
  const auto part = std::ranges::lower_bound(parts, series_class, {}, &Part::series_class);
  return part != parts.end() && part->series_class == series_class ? part->homes : 0;
}

void Subtree::add(const Network& network, const Subtree& other) { change(network, other, 1); }

void Subtree::remove(const Network& network, const Subtree& inner) { change(network, inner, -1); }

void Subtree::change(const Network& network, const Subtree& other, int sign) {
  relays += sign * other.relays;
  whole_bits += sign * other.whole_bits;
  auto place = parts.begin();
  for (const Part& part : other.parts) {
    const SeriesClass& series = network.classes[part.series_class];
    const auto all_homes = static_cast<std::uint32_t>(series.homes.size());
    while (place != parts.end() && place->series_class < part.series_class) ++place;
    if (place == parts.end() || place->series_class != part.series_class) {
      // Either it is new here, or it was whole and is losing homes.
      place = parts.insert(place, {part.series_class, sign > 0 ? 0 : all_homes});
      if (sign < 0) whole_bits -= series.bits;
    }
    place->homes += sign * part.homes;
    if (place->homes == all_homes) whole_bits += series.bits;
    if (place->homes == all_homes || place->homes == 0) place = parts.erase(place);
  }
}

std::size_t count_subtrees(const Network& network, const UpArcs& up, std::size_t max_parts,
                           std::vector<Subtree>& subtrees) {
  subtrees.resize(network.node_count());
  for (NodeId node = 0; node < subtrees.size(); ++node) {
    Subtree& alone = subtrees[node];
    alone.relays = 1;
    alone.whole_bits = network.local_bits[node];
    alone.parts.clear();
    for (const std::uint32_t series_class : network.classes_at[node])
      alone.parts.push_back({series_class, 1});
  }
  subtrees[collector_node].relays = unlimited;
  std::size_t parts = 0;
  for (const NodeId node : children_first(network, up)) {
    parts += subtrees[node].parts.size();
    if (parts > max_parts) break;
    const NodeId parent = network.arcs[up[node]].to;
    if (parent != collector_node) subtrees[parent].add(network, subtrees[node]);
  }
  return parts;
}

}  // namespace grove::planning
