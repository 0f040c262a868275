#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "planner/plan.h"

namespace grove::planning {

// One direction of a link. The two directions have the ids 2i and 2i + 1.
using ArcId = std::uint32_t;
inline constexpr ArcId no_arc = std::numeric_limits<ArcId>::max();
inline constexpr double unlimited = std::numeric_limits<double>::infinity();

inline ArcId reverse(ArcId arc) { return arc ^ 1U; }

struct Arc {
  NodeId from = 0;
  NodeId to = 0;
  std::uint32_t link = 0;  // An index into campus.links.
  double bits_per_s = 0;
  double hop_s = 0;  // What crossing it adds to a wait.
};

// Series whose sensors have the same homes. The flow model cannot tell them from one larger record.
struct SeriesClass {
  std::vector<NodeId> homes;  // In increasing order.
  double bits = 0;            // Their records, for one round.
};

// An in-tree: by node, the arc to its parent, or no_arc for the collector and for relays with no path.
using UpArcs = std::vector<ArcId>;

// The flow model of a campus at given link rates, cut down to what has a path to the collector.
struct Network {
  Network(const Campus& campus, const LinkRates& rates) : Network(campus, series_runs(campus), rates) {}
  Network(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates);

  std::size_t node_count() const { return has_path.size(); }
  std::span<const ArcId> arcs_from(NodeId node) const {
    return std::span(arcs_by_node).subspan(first_arc[node], first_arc[node + 1] - first_arc[node]);
  }

  std::vector<Arc> arcs;
  std::vector<ArcId> arcs_by_node;
  std::vector<std::uint32_t> first_arc;
  std::vector<bool> has_path;

  std::vector<NodeId> home;          // By segment.
  std::vector<double> segment_rate;  // By segment: the rounds/s that it can carry.
  double segment_limit = unlimited;

  std::vector<double> local_bits;                      // By node: the series that have no other home.
  std::vector<SeriesClass> classes;                    // Those with two homes or more.
  std::vector<std::vector<std::uint32_t>> classes_at;  // By node, in increasing order.
  std::vector<NodeId> homes;                           // Every relay with sensors.

 private:
  void add_arcs(const Campus& campus, const LinkRates& rates);
  void place_segments(const Campus& campus, const SeriesRuns& runs);
  void group_series(const Campus& campus, const SeriesRuns& runs);
};

// By node, whether links that are up join it to the collector.
std::vector<bool> nodes_with_path(const Campus& campus, const LinkRates& rates);

// The size of a series' count, sum and sum of squares in the flow model.
double record_bits(const Campus& campus, const Series& series);

}  // namespace grove::planning
