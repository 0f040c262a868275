// Whether a request for a new lease may have its sensors yet.
#include <algorithm>
#include <tuple>

#include "upgrade/old_log/leases.h"

namespace grove::old {
namespace {

// A sensor's next id cannot start before the lease of its last one is over, so that is proof too.
bool proves_over(const FormerLease& former, const Lease& lease, const Campus& campus) {
  if (std::tie(former.history, former.incarnation) < std::tie(lease.history, lease.incarnation)) return false;
  return former.sensors.overlaps(lease.sensors) ||
         std::ranges::any_of(former_ids(campus, former.sensors),
                             [&](const FormerId& ids) { return lease.sensors.contains(ids.former); });
}

// Whether it asks for a sensor that has moved here since its gateway's last lease.
bool takes_in_moved(const Claim& claim, std::span<const FormerId> moves) {
  std::map<SensorId, SensorId> latest;
  for (const auto& [sensor, former] : moves) latest[sensor] = former;
  const std::vector<FormerLease>& leases = claim.pedigree.leases;
  const SensorSet had =
      claim.aim == Claim::Aim::go_on && !leases.empty() ? leases.back().sensors : SensorSet();
  return std::ranges::any_of(
      latest, [&](const auto& ids) { return !had.contains(ids.first) && !had.contains(ids.second); });
}

}  // namespace

// A restore brings back leases that had ended. Each is taken to have said its goodbye again.
void Leases::end_outlived(const AttachSource& request, const Claim& claim, const Context& context) {
  const bool goes_on = claim.aim == Claim::Aim::go_on;
  for (auto& [token, lease] : active_) {
    if (lease.segment != request.segment || !lease.awaits_holder(context.roll_call)) continue;
    const bool is_wanted = lease.sensors.overlaps(request.attach.sensors);
    // It keeps the rounds open for that successor.
    if (claim.pedigree.has_successor && is_wanted) continue;
    const auto is_proof = [&, &old = lease](const FormerLease& former) {
      return (former.incarnation != 0 || context.format_version < 5) &&
             proves_over(former, old, context.campus);
    };
    if (std::ranges::none_of(claim.pedigree.leases, is_proof)) continue;
    Succession& succession = lease.succession;
    // The log has that gateway's last goodbye, so its standbys have the whole roll call to ask for it again.
    const bool is_last_goodbye = context.format_version >= 5 && context.roll_call.is_open() &&
                                 succession.is_bequeathed() && claim.pedigree.history() == lease.history &&
                                 claim.pedigree.incarnation() == lease.incarnation;
    lease.history = context.roll_call.history();
    lease.is_outlived = true;
    succession.bequeath({goes_on ? request.attach.token : 0,
                         succession.is_bequeathed() ? succession.bequest().note : Succession::blank_note()},
                        context.unix_time);
    if (!is_last_goodbye) succession.forget_standbys_before(context.roll_call.midpoint_unix());
    if (is_wanted && claim.aim != Claim::Aim::tell)
      succession.note_standby(request.attach.token, context.unix_time);
  }
  release_unwanted(context);
}

// The leases that a new one would replace: those with any of its sensors, and those that name it as heir.
std::set<std::uint64_t> Leases::predecessors_of(const AttachSource& request) const {
  std::set<std::uint64_t> tokens = holders_of(request.attach.sensors);
  if (!request.binding) return tokens;
  for (const auto& [token, lease] : active_) {
    if (lease.segment == request.segment && lease.succession.bequest().heir == request.attach.token)
      tokens.insert(token);
  }
  return tokens;
}

// Puts a binding source in line for its predecessors. Returns the answer if one of them is in its way.
std::optional<LeaseState> Leases::line_up(const AttachSource& request, const Context& context) {
  const std::uint64_t asker = request.attach.token;
  const std::optional<Claim>& claim = request.claim;
  // It has come too late for the roll call, with readings that only a handover can save.
  const bool recalls = claim && claim->aim == Claim::Aim::go_on && claim->is_sure &&
                       claim->history != context.roll_call.history();
  std::optional<LeaseState> answer;
  for (const std::uint64_t token : predecessors_of(request)) {
    Lease& lease = active_.at(token);
    if (!lease.binding) continue;
    if (!request.binding) return LeaseState::held;
    Succession& succession = lease.succession;
    succession.note_standby(asker, context.unix_time);
    if (succession.bequest().heir == asker) succession.note_heirs_request(request.attach.sensors);
    if (claim || lease.is_gateways ? succession.is_left_to(asker)
                                   : succession.may_pass_to(asker, context.unix_time))
      continue;
    if (recalls) succession.recall_for(asker);
    if (claim && claim->aim != Claim::Aim::ask && context.format_version >= 5)
      succession.note_contest(context.unix_time);
    answer = recalls ? LeaseState::forgotten : LeaseState::held;
  }
  return answer;
}

// A sensor cannot start under its new id while a gateway may still take its readings under an earlier one.
bool Leases::must_wait(const AttachSource& request, const Campus& campus, const RollCall& roll_call) const {
  const std::optional<Claim>& claim = request.claim;
  if (!claim || claim->aim == Claim::Aim::ask) return claim.has_value();
  const std::vector<FormerId> moves = former_ids(campus, request.attach.sensors);
  // The log may lack the lease of the earlier id.
  if (roll_call.is_open() && takes_in_moved(*claim, moves)) return true;
  std::set<const Lease*> binders;
  for (const FormerId& ids : moves) binders.insert(binder_of(ids.former));
  binders.erase(nullptr);
  for (const std::uint64_t token : predecessors_of(request)) binders.erase(&active_.at(token));
  return std::ranges::any_of(binders, [&](const Lease* lease) {
    return std::ranges::any_of(moves,
                               [&](const FormerId& ids) { return lease->succession.may_take(ids.former); });
  });
}

// The same for a source that is no gateway.
bool Leases::is_bound_under_former_id(const AttachSource& request, const Campus& campus) const {
  if (request.claim || Format3Claim::of(request)) return false;
  const std::set<std::uint64_t> replaced = predecessors_of(request);
  return std::ranges::any_of(former_ids(campus, request.attach.sensors), [&](const FormerId& ids) {
    const Lease* const binder = binder_of(ids.former);
    return binder != nullptr && !replaced.contains(binder->token) && binder->succession.may_take(ids.former);
  });
}

std::uint64_t Leases::rival_of(const AttachSource& request) const {
  std::uint64_t newest = 0;
  for (const std::uint64_t token : predecessors_of(request))
    newest = std::max(newest, active_.at(token).incarnation);
  return newest;
}

std::uint64_t Leases::untouched_since(const AttachSource& request, const Context& context) const {
  const RollCall& roll_call = context.roll_call;
  const std::optional<Claim>& claim = request.claim;
  if (!claim || claim->aim != Claim::Aim::go_on || claim->history == roll_call.history() ||
      claim->history != roll_call.former_history())
    return 0;
  bool is_untouched = true;
  const auto look_at = [&](SensorId id) {
    if (!was_ever_leased(id)) return;
    const Lease* const last = find(holder_[id]);
    is_untouched &= last != nullptr ? last->is_outlived || last->history != roll_call.history()
                                    : context.frontiers.frontier(id) <= context.frontiers.final_below();
  };
  request.attach.sensors.for_each(look_at);
  for (const FormerId& ids : former_ids(context.campus, request.attach.sensors)) look_at(ids.former);
  std::uint64_t newest = rival_of(request);
  const auto note_last_lease = [&](SensorId id) {
    if (const Lease* last = last_holder_of(id)) newest = std::max(newest, last->incarnation);
  };
  request.attach.sensors.for_each(note_last_lease);
  // The log may have all of them only under former ids.
  if (newest == 0 && context.format_version >= 5) {
    for (const FormerId& ids : former_ids(context.campus, request.attach.sensors))
      note_last_lease(ids.former);
  }
  return is_untouched ? newest : 0;
}

// An heir's campus may be so old that a gateway has since started some of its sensors under later ids.
std::set<SensorId> Leases::superseded_among(const SensorSet& sensors, const Campus& campus) const {
  bool any_retired = false;
  sensors.for_each([&](SensorId id) { any_retired |= campus.sensors[id].retired(); });
  if (!any_retired) return {};
  SensorSet bound;
  for (SensorId id = 0; id < holder_.size(); ++id) {
    if (const Lease* lease = find(holder_[id]); lease != nullptr && lease->binding) bound.append(id);
  }
  std::set<SensorId> superseded;
  for (const FormerId& ids : former_ids(campus, bound)) superseded.insert(ids.former);
  return superseded;
}

// Whoever still stands by has asked again by now. A bequest from the backup goes on waiting for its taker.
void Leases::end_roll_call(const Context& context) {
  for (auto& [token, lease] : active_) {
    if (!lease.succession.is_bequeathed() || !lease.awaits_holder(context.roll_call))
      lease.succession.forget_standbys_before(context.roll_call.midpoint_unix());
  }
  release_unwanted(context);
}

}  // namespace grove::old
