// A goodbye's note follows each of its sensors to that sensor's next binding lease, under whichever id.
#include <utility>

#include "upgrade/old_log/leases.h"

namespace grove::old {
namespace {

// A grant must fit a frame between relays.
constexpr std::size_t max_legacy_bytes = std::size_t{32} << 20;

template <class IsKept>
SensorSet those_of(const SensorSet& sensors, IsKept is_kept) {
  SensorSet kept;
  sensors.for_each([&](SensorId id) {
    if (is_kept(id)) kept.append(id);
  });
  return kept;
}

}  // namespace

// With no successor the gateway has stopped for good, and only sensors that have moved on need its note.
void Leases::keep_legacy(Lease& lease, bool has_successor, const Context& context) {
  if (context.format_version < 5 || !lease.succession.is_bequeathed()) return;
  const SensorSet sensors = those_of(
      lease.sensors, [&](SensorId id) { return has_successor || context.campus.sensors[id].retired(); });
  if (sensors.empty()) return;
  lease.left = {sensors, lease.succession.bequest().note};
  with_legacies_.emplace(context.unix_time, lease.token);
}

std::vector<const Lease*> Leases::with_legacies_around(Micros unix_time, Micros span) const {
  std::vector<const Lease*> found;
  for (auto next = with_legacies_.lower_bound({unix_time - span + 1, 0});
       next != with_legacies_.end() && next->first < unix_time + span; ++next) {
    const Lease* const lease = find(next->second);
    if (lease != nullptr && lease->changed_unix == next->first && !lease->left.sensors.empty())
      found.push_back(lease);
  }
  return found;
}

// Each sensor brings the open rounds of its own last lease, though a handover splits or merges leases.
Round Leases::first_round_left_to(const SensorSet& sensors, const Campus& campus) const {
  Round first = no_round;
  sensors.for_each([&](SensorId id) {
    const Lease* const last = last_holder_of(id);
    if (last != nullptr && last->left.sensors.contains(id) && !campus.sensors[id].retired())
      first = std::min(first, last->seal.below);
  });
  return first;
}

std::vector<Legacy> Leases::take_legacies(const AttachSource& request, ByteView inheritance,
                                          const Context& context) {
  std::map<SensorId, SensorId> last_ids;
  std::set<SensorId> renumbered;
  for (const auto& [sensor, former] : former_ids(context.campus, request.attach.sensors)) {
    renumbered.insert(sensor);
    if (was_ever_leased(former)) last_ids[sensor] = former;
  }
  request.attach.sensors.for_each([&](SensorId id) {
    if (was_ever_leased(id)) last_ids[id] = id;
  });
  struct Share {
    SensorSet sensors;
    std::set<SensorId> last_ids;
  };
  std::map<std::uint64_t, Share> shares;
  for (const auto& [sensor, last_id] : last_ids) {
    const Lease* const last = find(holder_[last_id]);
    // A note from before a restore may be older than what its sensors have sent.
    if (last == nullptr || last->history != context.roll_call.history() || last->is_outlived) continue;
    if (!(last->succession.is_bequeathed() ? last->sensors : last->left.sensors).contains(last_id)) continue;
    shares[last->token].sensors.append(sensor);
    shares[last->token].last_ids.insert(last_id);
  }
  std::vector<Legacy> legacies;
  // A retired id's sensor may have had a source under a later one.
  std::set<SensorId> superseded;
  SensorSet leased;
  for (SensorId id = 0; !renumbered.empty() && id < holder_.size(); ++id) {
    if (was_ever_leased(id)) leased.append(id);
  }
  for (const FormerId& ids : former_ids(context.campus, leased)) superseded.insert(ids.former);
  const SensorSet unused = those_of(request.attach.sensors, [&](SensorId id) {
    return renumbered.contains(id) && !last_ids.contains(id) && !superseded.contains(id);
  });
  if (!unused.empty()) legacies.push_back({.sensors = unused, .is_unused = true});
  std::size_t bytes = 0;
  for (const auto& [token, share] : shares) {
    Lease& last = *find(token);
    const Bytes& note = last.succession.is_bequeathed() ? last.succession.bequest().note : last.left.note;
    if (std::ranges::equal(note, inheritance)) {
      legacies.push_back({share.sensors});
    } else if (bytes + note.size() <= max_legacy_bytes) {
      bytes += legacies.emplace_back(Legacy{share.sensors, note}).note.size();
    }
    last.left.sensors = those_of(last.left.sensors,
                                 [&, &taken = share.last_ids](SensorId id) { return !taken.contains(id); });
    if (last.left.sensors.empty()) last.left = {};
  }
  return legacies;
}

}  // namespace grove::old
