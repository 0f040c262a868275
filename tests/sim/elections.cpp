#include "sim/elections.h"

#include <fmt/core.h>

namespace grove::sim {

constexpr Micros boot_time = 4 * second;

Elections::Elections(World& world)
    : world_(world), resent_before_(resent_rounds()), first_index_(world.leader()->applied_index() + 1) {
  world.on_applied = [this](const AppliedEntry& applied, const LogEntry& entry, const Ledger& /*ledger*/) {
    const auto is_grant = [](const Command& each) { return std::holds_alternative<AttachSource>(each); };
    has_granted_ |= applied.index >= first_index_ && std::ranges::any_of(entry.commands, is_grant);
  };
}

bool Elections::can_strike() {
  const std::size_t links = neighbours_of(*world_.campus, collector_node, 0).size();
  return world_.leader() != nullptr && std::ranges::all_of(world_.replicas, [&](ReplicaNode& replica) {
           return replica.host.running() && replica.caught_up() && replica.linked_relays().size() == links;
         });
}

Micros Elections::strike(Fault fault, Micros time) {
  constexpr std::array phrases{"is killed", "loses power", "is frozen", "is deposed", "is stopped"};
  Network& network = world_.network;
  ReplicaNode& leader = *world_.leader();
  if (fault == Fault::loses_power) time = std::max(time, boot_time);
  world_.log("replica " + leader.host.identity().name,
             fmt::format("{} for {} ms", phrases.at(static_cast<std::size_t>(fault)), time / millisecond));
  const Micros struck_at = network.now();
  if (fault == Fault::stopped) {
    leader.hand_over();
    while (leader.is_handing_over()) network.run_until(network.now() + millisecond);
  }
  if (fault == Fault::frozen) {
    leader.host.set_paused(true);
    network.after(time, [&leader] { leader.host.set_paused(false); });
  } else if (fault == Fault::deposed) {
    world_.cut_from_replicas(leader, true);
    network.after(time, [&world = world_, &leader] { world.cut_from_replicas(leader, false); });
  } else {
    leader.crash(fault == Fault::loses_power);
    network.after(time, [&leader] { leader.start(); });
  }

  const Micros back_at = network.now() + time;
  const auto is_over = [&] {
    return std::ranges::any_of(world_.replicas, [&](const ReplicaNode& replica) {
      return replica.leads() && (&replica != &leader || network.now() > back_at);
    });
  };
  for (; !is_over(); network.run_until(network.now() + millisecond)) {
    if (network.now() > back_at + 10 * second) throw Violation("no progress: nobody is elected");
  }
  return network.now() - struck_at;
}

std::uint64_t Elections::resent_rounds() const {
  std::uint64_t count = 0;
  for (const Client& client : world_.clients) count += client.resent_rounds();
  return count;
}

void Elections::check() const {
  if (resent_rounds() != resent_before_) throw Violation("an election makes a source resend");
  if (has_granted_) throw Violation("an election makes a source ask for its lease again");
}

}  // namespace grove::sim
