#pragma once

#include <optional>
#include <vector>

#include "planner/bound.h"
#include "protocol/mesh/use_meter.h"
#include "protocol/wire/messages.h"

namespace grove {

struct LinkHealth {
  enum class State : std::uint8_t { up, slow, down };

  State state = State::up;
  double mbps = 0;
  // Measured shares of `mbps`, in the busier direction.
  double load = 0;
  double data_load = 0;  // What the data alone would take in full packets.
  double item_bits = 0;  // Of a mean record or reading where most data goes, or 0 if there was none.
  int loss_percent = 0;  // Of the packets in the worse direction. 0 unless that is harmful.
  bool limiting = false;

  bool is_full() const { return load >= UseMeter::full_load; }
};

struct NetworkHealth {
  NetworkHealth() = default;
  // `rates` and `plan` are empty while a new campus waits for its first plan.
  NetworkHealth(const Campus& campus, const Plan& plan, const LinkRates& rates, std::string_view coded_use,
                const std::optional<Bound>& bound);

  std::size_t count_links(LinkHealth::State state) const;
  // Of any link or segment.
  double highest_load() const;
  // The rate at which the first link or segment would be full, given the rate that makes today's load.
  // Nothing while the links carry too little to tell. It is an estimate: partials grow with the rate, but not
  // in step.
  std::optional<double> filling_rounds_per_s(double rounds_per_s) const;

  std::vector<LinkHealth> links;     // By link of the campus.
  std::vector<LinkHealth> segments;  // Their access links, by segment.
  std::vector<NodeId> failed_relays;
};

}  // namespace grove
