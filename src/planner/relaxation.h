#pragma once

#include <map>
#include <vector>

#include "planner/flow.h"
#include "planner/linear_program.h"

namespace grove::planning {

// The bits of a round that one commodity may put on each arc. Arcs left out get none.
using Allotment = std::map<ArcId, double>;

// A commodity is a class, by its index, or this: all series with one home, which flow as one.
inline std::size_t local_commodity(const Network& network) { return network.classes.size(); }

// The flow model with only some of its cuts, so its rate is never below the true bound.
class Relaxation {
 public:
  // `typical_rate` only scales the numbers.
  Relaxation(const Network& network, double typical_rate);

  // Adds a constraint: the commodity's allotment on the arcs out of `relays` carries what it has within them.
  void require(std::size_t commodity, const NodeSet& relays);
  void require_all(const NodeSet& relays);

  bool solve(std::size_t max_work) { return program_.solve(max_work); }
  double rounds_per_s() const { return typical_rate_ / program_.value(round_time_); }
  Allotment allotment(std::size_t commodity) const;
  std::vector<ArcId> limiting_arcs() const;
  std::size_t work() const { return program_.work(); }

 private:
  void add_cut(std::size_t commodity, const NodeSet& relays, const std::vector<ArcId>& exits);
  int variable(std::size_t commodity, ArcId arc);

  const Network& network_;
  double typical_rate_;
  LinearProgram program_;
  int round_time_;
  std::vector<double> unit_bits_;                // By commodity: what a variable of 1 stands for.
  std::vector<std::map<ArcId, int>> variables_;  // By commodity.
  std::map<ArcId, int> capacity_rows_;
};

}  // namespace grove::planning
