#include "planner/relaxation.h"

#include <algorithm>
#include <array>

#include "planner/cut.h"

namespace grove::planning {

Relaxation::Relaxation(const Network& network, double typical_rate)
    : network_(network),
      typical_rate_(typical_rate),
      round_time_(program_.add_variable(1)),
      variables_(local_commodity(network) + 1) {
  for (const SeriesClass& series : network.classes) unit_bits_.push_back(series.bits);
  unit_bits_.push_back(std::ranges::max(network.local_bits));
}

void Relaxation::require(std::size_t commodity, const NodeSet& relays) {
  add_cut(commodity, relays, arcs_out_of(network_, relays));
}

void Relaxation::require_all(const NodeSet& relays) {
  const std::vector<ArcId> exits = arcs_out_of(network_, relays);
  for (const std::uint32_t index : classes_within(network_, relays)) add_cut(index, relays, exits);
  add_cut(local_commodity(network_), relays, exits);
}

void Relaxation::add_cut(std::size_t commodity, const NodeSet& relays, const std::vector<ArcId>& exits) {
  double units = 1;
  if (commodity == local_commodity(network_)) {
    double bits = 0;
    for (const NodeId relay : relays) bits += network_.local_bits[relay];
    if (bits == 0) return;
    units = bits / unit_bits_[commodity];
  }
  std::vector<LinearProgram::Term> row;
  row.reserve(exits.size());
  for (const ArcId arc : exits) row.push_back({variable(commodity, arc), 1});
  program_.add_at_least(row, units);
}

int Relaxation::variable(std::size_t commodity, ArcId arc) {
  if (const auto known = variables_[commodity].find(arc); known != variables_[commodity].end()) {
    return known->second;
  }
  using Terms = std::array<LinearProgram::Term, 1>;
  if (!capacity_rows_.contains(arc))
    capacity_rows_[arc] = program_.add_at_most(Terms{{{round_time_, -1}}}, 0);
  const double time = unit_bits_[commodity] * typical_rate_ / network_.arcs[arc].bits_per_s;
  return variables_[commodity][arc] = program_.add_variable(0, Terms{{{capacity_rows_[arc], time}}});
}

Allotment Relaxation::allotment(std::size_t commodity) const {
  Allotment bits;
  for (const auto& [arc, variable] : variables_[commodity]) {
    if (program_.value(variable) > 0) bits[arc] = program_.value(variable) * unit_bits_[commodity];
  }
  return bits;
}

std::vector<ArcId> Relaxation::limiting_arcs() const {
  constexpr double least_price = 1e-7;  // The prices add up to 1.
  std::vector<ArcId> arcs;
  for (const auto& [arc, row] : capacity_rows_) {
    if (program_.price(row) > least_price) arcs.push_back(arc);
  }
  return arcs;
}

}  // namespace grove::planning
