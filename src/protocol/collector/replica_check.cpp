#include "protocol/collector/replica_check.h"

#include <array>

namespace grove {
namespace {

// A reading waits for about two and a half of the leader's syncs.
constexpr Micros harmless_sync = 80 * millisecond;

struct Measure {
  Ailment ailment;
  std::optional<Delays> Vitals::* delays;
  Micros harmless;
};
// A process that stalls also seems to have a slow disk, so stalls come first.
constexpr std::array<Measure, 3> measures{{{Ailment::processor, &Vitals::stalls, harmless_stall},
                                           {Ailment::disk, &Vitals::syncs, harmless_sync},
                                           {Ailment::network, &Vitals::waits, harmless_wait}}};

}  // namespace

void ReplicaCheck::judge(const Vitals& own, std::span<const NodeId> linked_relays,
                         std::span<const Rival> rivals, std::size_t replica_count, Micros now) {
  const Ailment before = std::exchange(ailment_, Ailment::none);
  std::vector<const Rival*> healthy;
  for (const auto& [ailment, delays, harmless] : measures) {
    healthy.clear();
    for (const Rival& rival : rivals) {
      const std::optional<Delays>& theirs = rival.vitals.*delays;
      if (!theirs) continue;
      // With all its links silent for a while, it has no figure for them.
      if (own.*delays ? is_far_slower(*(own.*delays), *theirs, harmless, before == ailment)
                      : before == ailment)
        healthy.push_back(&rival);
    }
    if (2 * healthy.size() <= rivals.size()) continue;
    ailment_ = ailment;
    break;
  }

  if (ailment_ != Ailment::none) {
    if (before == Ailment::none) probation_.on_failure(now);
    probation_ends_ = now + probation_.wait();
  }
  heirs_.clear();
  // While every commit needs this replica's disk and processor, another leader would be no quicker.
  if (ailment_ == Ailment::none || (ailment_ != Ailment::network && 2 * healthy.size() <= replica_count))
    return;
  for (const Rival* rival : healthy) {
    const auto is_linked = [&](NodeId relay) { return std::ranges::count(rival->linked_relays, relay) > 0; };
    if (!rival->vitals.is_on_probation && !rival->linked_relays.empty() &&
        std::ranges::all_of(linked_relays, is_linked))
      heirs_.push_back(rival->id);
  }
}

}  // namespace grove
