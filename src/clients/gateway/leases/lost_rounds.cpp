#include "clients/gateway/leases/lost_rounds.h"

#include <set>
#include <tuple>

#include "clients/gateway/spool/spooled_holds.h"

namespace grove::gateway {

std::optional<LostRounds> LostRounds::of(const Lineage& before, std::uint64_t untouched_since,
                                         const std::optional<LoggedLease>& logged, Round sealed_below) {
  if (!before.is_stranded || before.holds.empty() || untouched_since == 0 ||
      untouched_since >= before.pedigree.incarnation())
    return std::nullopt;
  ByteReader in(before.holds);
  Holds held = decoded<HoldBequest>(in).holds;
  if (in.done()) return std::nullopt;
  LostRounds lost(std::move(held), decoded<OpenRounds>(in));
  require_format(lost.open_.sensors.size() == lost.open_.starts.size(), "a lost lease's rounds are damaged");
  for (const OpenRounds::Page& page : lost.open_.pages)
    std::ranges::copy(FilledCells::sensors_in(page.cells), std::inserter(lost.filled_, lost.filled_.end()));
  if (logged && logged->incarnation == untouched_since) lost.compare_with(*logged, sealed_below);
  return lost;
}

void LostRounds::compare_with(const LoggedLease& logged, Round sealed_below) {
  const DeliveryHistory::Stint* const former =
      open_.deliveries ? open_.deliveries->former(logged.incarnation) : nullptr;
  if (former == nullptr) return;
  std::optional<UndoneCells> undone = open_.deliveries->undone_since(
      *former, {logged.rows, logged.supplements, std::max(sealed_below, open_.sealed_below)},
      open_.sensors.size());
  if (!undone) return;
  undone_ = std::move(*undone);
  former->sensors.for_each([&](SensorId id) {
    if (logged.sensors.contains(id)) compared_.append(id);
  });
}

Round LostRounds::open_from(SensorId sensor, bool is_held, Round start) const {
  const auto found = std::ranges::lower_bound(open_.sensors, sensor);
  // The pages end with its last row.
  if (found == open_.sensors.end() || *found != sensor || start > open_.passed_below) return no_round;
  const Round first =
      std::max({open_.starts[found - open_.sensors.begin()], open_.sealed_below, open_.paged_from});
  const auto timeline = held_.find(sensor);
  if (timeline == held_.end()) return is_held && filled_.contains(sensor) ? no_round : first;
  // The history knows nothing of a former id's repeats.
  if (!compared_.contains(sensor) || start != undone_.empty_from || timeline->second.repeats().has_former())
    return no_round;
  return std::max(first, timeline->second.open_from());
}

void LostRounds::restore_holds(Spool& spool, SpooledLease& lease) {
  HoldBequest restored;
  std::map<SensorId, RoundSet> kept;
  for (const auto& [sensor, start] : reopened_below_) {
    const auto own = held_.find(sensor);
    if (own == held_.end()) continue;
    const std::uint32_t position = lease.terms().position_of(sensor);
    const RoundSet& emptied = undone_.emptied.at(position);
    emptied.for_each_gap_in({lease.open_from(position), start},
                            [&, id = sensor](RoundRange rounds) { kept[id].add(rounds); });
    HoldTimeline& timeline = restored.holds[sensor] = own->second;
    for (const RoundRange rounds : emptied.ranges()) timeline.forget_repeats(rounds);
    timeline.forget_repeats({start, no_round});
  }
  if (restored.holds.empty()) return;
  add_cells(spool, lease, kept);
  SpooledHolds(spool, lease).inherit(restored);
  std::erase_if(undone_.resent, [&](const HeldReading& lost) {
    return !restored.holds.contains(lease.terms().sensors[lost.position]) ||
           lost.round < lease.open_from(lost.position);
  });
  drop_copies(spool, lease, restored.holds);
  for (const HeldReading& lost : undone_.resent) SpooledHolds(spool, lease).resend(lost);
}

// The lease has brought each reading along that has had no verdict. Those that wait in a timeline, or amend a
// repeat, now get theirs in that way.
void LostRounds::drop_copies(Spool& spool, SpooledLease& lease, const Holds& restored) {
  using Key = std::tuple<SensorId, Round, std::uint64_t>;
  std::set<Key> waiting;
  for (const auto& [sensor, timeline] : restored) {
    for (const auto& [round, steps] : timeline.unanswered()) {
      if (timeline.waits_for(round) && round >= lease.open_from(lease.terms().position_of(sensor)))
        waiting.emplace(sensor, round, steps);
    }
  }
  std::map<Key, HeldReading*> amending;
  for (HeldReading& lost : undone_.resent) {
    if (lost.amendment != Amendment::withdrawal)
      amending[{lease.terms().sensors[lost.position], lost.round, lost.steps}] = &lost;
  }
  for (const Deferred& item : spool.take_deferred(lease)) {
    const Key key{item.sensor, item.round, item.steps};
    if (item.was_stored && waiting.erase(key) > 0) continue;
    if (const auto found = amending.find(key); item.was_stored && found != amending.end()) {
      found->second->is_repeat = false;
    } else {
      spool.defer(lease, item);
    }
  }
}

void LostRounds::restore_other_cells(Spool& spool, SpooledLease& lease) const {
  std::map<SensorId, RoundSet> kept;
  for (const auto& [sensor, start] : reopened_below_) {
    if (!held_.contains(sensor)) kept[sensor].add({0, start});
  }
  add_cells(spool, lease, kept);
}

void LostRounds::add_cells(Spool& spool, SpooledLease& lease,
                           const std::map<SensorId, RoundSet>& rounds) const {
  if (rounds.empty()) return;
  for (const OpenRounds::Page& page : open_.pages)
    spool.add_cells(lease, page.number, FilledCells::cut_to(page.number, page.cells, rounds));
}

}  // namespace grove::gateway
