// Claims as format 3 has them: in the place of a goodbye's Bequest, and with no history. Stored entries must
// replay to the same leases, so these rules never change.
#include <algorithm>

#include "upgrade/old_log/leases.h"

namespace grove::old {

std::optional<Format3Claim> Format3Claim::of(const AttachSource& request) try {
  if (!request.binding || request.claim || request.attach.goodbye || request.bequest.note.empty())
    return std::nullopt;
  ByteReader in(request.bequest.note);
  return decoded<Format3Claim>(in);
} catch (const MalformedInput&) {
  // The request is in the log already, and every replica must get past it.
  return Format3Claim{.only_asks = true};
}

// A restored log gives the same incarnations again and a clock may be wrong, so both must say so.
bool Leases::is_outlived(const Lease& lease, const Format3Claim& claim) const {
  return lease.token == claim.former_token ||
         (find(claim.former_token) == nullptr && lease.incarnation < claim.former_incarnation &&
          lease.changed_unix < claim.former_granted_unix);
}

bool Leases::has_former_lease(const AttachSource& request, const Format3Claim& claim) const {
  const auto former = active_.find(claim.former_token);
  return former != active_.end() && former->second.segment == request.segment;
}

std::set<std::uint64_t> Leases::predecessors_of(const AttachSource& request, const Format3Claim& claim,
                                                const Campus& campus) const {
  std::set<std::uint64_t> tokens = holders_of(request.attach.sensors);
  for (const auto& [token, lease] : active_) {
    if (lease.segment == request.segment &&
        (lease.succession.bequest().heir == request.attach.token || token == claim.former_token))
      tokens.insert(token);
  }
  if (claim.former_token == 0) return tokens;
  for (const FormerId& ids : former_ids(campus, request.attach.sensors)) {
    const Lease* lease = binder_of(ids.former);
    if (lease != nullptr && lease->segment == request.segment && is_outlived(*lease, claim))
      tokens.insert(lease->token);
  }
  return tokens;
}

std::optional<LeaseState> Leases::line_up(const AttachSource& request, const Format3Claim& claim,
                                          const Context& context) {
  const std::uint64_t asker = request.attach.token;
  std::optional<LeaseState> answer;
  for (const std::uint64_t token : predecessors_of(request, claim, context.campus)) {
    Lease& lease = active_.at(token);
    if (!lease.binding) continue;
    const bool was_outlived = is_outlived(lease, claim);
    if (was_outlived && !lease.succession.is_bequeathed())
      lease.succession.bequeath({asker, Succession::blank_note()}, context.unix_time);
    if (!was_outlived && !lease.succession.is_left_to(asker)) answer = LeaseState::held;
    lease.succession.note_standby(asker, context.unix_time);
  }
  return answer;
}

bool Leases::must_wait(const AttachSource& request, const Format3Claim& claim, const Campus& campus) const {
  if (claim.only_asks) return true;
  const std::set<std::uint64_t> predecessors = predecessors_of(request, claim, campus);
  const bool is_unforeseen_heir =
      find(claim.former_token) == nullptr && std::ranges::any_of(predecessors, [&](std::uint64_t token) {
        const Lease& lease = active_.at(token);
        return lease.succession.bequest().heir != 0 || is_outlived(lease, claim);
      });
  return std::ranges::any_of(former_ids(campus, request.attach.sensors), [&](const FormerId& ids) {
    const Lease* lease = binder_of(ids.former);
    if (lease == nullptr || predecessors.contains(lease->token)) return false;
    if (!lease->succession.is_bequeathed()) return true;
    return lease->succession.bequest().heir != 0 &&
           !(is_unforeseen_heir && may_wait_for(lease->segment, request.segment, campus));
  });
}

// Whether one segment's heir may be waiting for another's, perhaps through others.
bool Leases::may_wait_for(SegmentId waiter, SegmentId awaited, const Campus& campus) const {
  std::vector<SensorId> unclaimed;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (!was_ever_leased(id)) unclaimed.push_back(id);
  }
  const std::vector<FormerId> moves = former_ids(campus, unclaimed);
  std::set<SegmentId> reached{waiter};
  for (std::size_t known = 0; std::exchange(known, reached.size()) < reached.size();) {
    for (const auto& [sensor, former] : moves) {
      const Lease* lease = binder_of(former);
      if (lease != nullptr && reached.contains(campus.sensors[sensor].segment))
        reached.insert(lease->segment);
    }
  }
  return reached.contains(awaited);
}

}  // namespace grove::old
