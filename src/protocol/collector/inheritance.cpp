#include "protocol/collector/inheritance.h"

#include "protocol/collector/orders.h"
#include "protocol/tuning.h"

namespace grove {

std::optional<Inheritance> inheritance_from(const Ledger& ledger, std::uint64_t term,
                                            Micros replica_started) {
  // A restore takes incarnations back, so the ledger could not tell what relays hold from new readings.
  if (!ledger.campus() || ledger.roll_call().history() != history_of(term)) return std::nullopt;
  const Campus& campus = *ledger.campus();
  const bool has_plan = !ledger.plan().trees.empty();
  if (!has_plan && campus.version == 1) return std::nullopt;

  // An edit leaves the log without a plan until the survey that follows it has ended.
  const LinkRates rates = has_plan ? presumed_rates(campus, ledger.link_rates()) : stated_rates(campus);
  Inheritance inheritance{.plan = has_plan ? ledger.plan() : repair_plan(campus, rates, {}),
                          .links_due = replica_started + 2 * longest_dial_gap};
  inheritance.own =
      std::move(orders_for(campus, ledger.prepared_campus()->runs, rates, inheritance.plan)[collector_node]);
  // The log shows all of a relay's links as down before anything that the relay holds is sent again.
  inheritance.members.add({collector_node, collector_node + 1});
  std::vector<bool> has_link(campus.nodes.size());
  for (std::size_t index = 0; index < rates.size(); ++index) {
    if (rates[index] > 0) has_link[campus.links[index].a] = has_link[campus.links[index].b] = true;
  }
  for (NodeId node = 0; node < has_link.size(); ++node) {
    if (has_link[node]) inheritance.members.add({node, Round{node} + 1});
  }
  return inheritance;
}

}  // namespace grove
