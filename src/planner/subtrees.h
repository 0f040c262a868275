#pragma once

#include <vector>

#include "planner/network.h"

namespace grove::planning {

// What hangs below a relay in one tree, the relay included.
struct Subtree {
  struct Part {
    std::uint32_t series_class = 0;
    std::uint32_t homes = 0;
  };

  double relays = 0;
  double whole_bits = 0;    // Of the series that have all of their homes here.
  std::vector<Part> parts;  // The classes that have homes both here and elsewhere, in increasing order.

  // 0 for a class that is not among the parts.
  std::uint32_t homes_of(std::uint32_t series_class) const;

  void add(const Network& network, const Subtree& other);
  void remove(const Network& network, const Subtree& inner);

 private:
  void change(const Network& network, const Subtree& other, int sign);
};

// Fills in every relay's subtree, reusing the memory of `subtrees`. Returns the parts made, or stops
// unfinished once they pass `max_parts`.
std::size_t count_subtrees(const Network& network, const UpArcs& up, std::size_t max_parts,
                           std::vector<Subtree>& subtrees);

}  // namespace grove::planning
