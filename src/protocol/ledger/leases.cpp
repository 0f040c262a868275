#include "protocol/ledger/leases.h"

#include <utility>

#include "base/assert.h"
#include "protocol/ledger/sensors_digest.h"

namespace grove {
namespace {

// Long enough to outlive any copy of the lease's first request, which would claim the sensors anew.
constexpr Micros min_lease_memory = second * 24 * 3600;
// A replay with gaps is ahead of the clock too.
constexpr Micros min_horizon = second * 3600;

bool may_claim(const Campus& campus, const AttachSource& request, bool may_be_retired = false) {
  const SensorSet& sensors = request.attach.sensors;
  if (request.attach.token == 0 || sensors.empty() || sensors.end_id() > campus.sensors.size()) return false;
  bool allowed = true;
  sensors.for_each([&](SensorId id) {
    allowed &=
        campus.sensors[id].segment == request.segment && (may_be_retired || !campus.sensors[id].retired());
  });
  return allowed && sensors_digest(campus, sensors) == request.attach.sensors_digest;
}

std::optional<Claim> claim_of(const AttachSource& request) {
  return request.binding ? Claim::of(request.attach, request.bequest) : std::nullopt;
}

std::vector<FormerId> former_ids_of(const AttachSource& request, const Campus& campus) {
  std::vector<SensorId> sensors;
  request.attach.sensors.for_each([&](SensorId id) { sensors.push_back(id); });
  return former_ids(campus, sensors);
}

// The log is cut only from its start, so a reading keeps all that follows it until its own round is dropped.
// A minority may therefore leap no further than results are kept, and one wrong clock cannot fill the disks.
Round horizon_of(const Attach& attach, const Leases::Context& context) {
  const Campus& campus = context.campus;
  if (campus.retention == 0 || context.format_version == 1) return horizon_rounds;
  std::size_t in_service = 0;
  for (const Segment& segment : campus.segments) in_service += segment.sensors.size();
  if (attach.sensors.size() > in_service / 2) return horizon_rounds;
  return std::min<Round>(horizon_rounds, std::max(campus.retention, min_horizon) / campus.round_period + 1);
}

// For a sensor that is about to be leased anew.
LeaseRun first_run_of(SensorId sensor, const AttachSource& request, const Leases::Context& context) {
  Frontiers& frontiers = context.frontiers;
  // A gateway may fill rounds before its start, which it has inherited.
  RoundSet taken = context.strays.taken_for(
      sensor, std::max(frontiers.final_below(), request.binding ? 0 : frontiers.frontier(sensor)));
  if (!request.knows_taken_rounds) frontiers.postpone(sensor, std::exchange(taken, {}).end());
  const Metric& metric = context.campus.metric_of(sensor);
  return {1,
          context.campus.sensors[sensor].series,
          metric.steps,
          std::max(frontiers.frontier(sensor), frontiers.final_below()),
          metric.has_extremes,
          std::move(taken)};
}

Round frontier_of(const Lease& lease, const Frontiers& frontiers) {
  return lease.state == LeaseState::active ? frontiers.frontier(lease.first_starter) : lease.end_frontier;
}

// A standby finds a lease by its sensors, so it would never take over one whose sensors are all retired.
bool can_be_inherited(const Lease& lease, const Leases::Context& context) {
  bool can_be_found = lease.succession.bequest().heir != 0 || context.format_version < 3;
  lease.sensors.for_each([&](SensorId id) { can_be_found |= !context.campus.sensors[id].retired(); });
  return lease.succession.is_awaited() && can_be_found;
}

Grant grant_for(const Lease& lease, const Attach& attach, const Frontiers& frontiers) {
  Grant grant{lease.state, frontier_of(lease, frontiers), {}, lease.runs, lease.incarnation};
  for (const RoundRange& late : lease.late) {
    if (late.end > attach.offered.first) grant.late.push_back(late);
  }
  if (lease.reported.end() > attach.offered.first) grant.reported = lease.reported;
  if (lease.state == LeaseState::lapsed && grant.frontier < frontiers.final_below()) {
    grant.late.push_back({grant.frontier, frontiers.final_below()});
    grant.frontier = frontiers.final_below();
  }
  return grant;
}

}  // namespace

Grant Leases::attach(const AttachSource& request, const Context& context) {
  const Attach& attach = request.attach;
  Frontiers& frontiers = context.frontiers;
  Lease* lease = find(attach.token);
  if (lease == nullptr && attach.goodbye) {
    if (request.binding) withdraw(request, context);
    return {LeaseState::released};
  }
  if (lease == nullptr && attach.resuming) return {LeaseState::forgotten};
  const bool allowed = lease != nullptr
                           ? lease->segment == request.segment && lease->sensors == attach.sensors
                           : is_allowed(request, context.campus);
  if (!allowed) return {LeaseState::not_allowed};

  const Round own_frontier = lease != nullptr ? frontier_of(*lease, frontiers) : 0;
  const bool binding = request.binding || (lease != nullptr && lease->binding);
  const bool too_far = !binding && attach.offered.first >
                                       std::max({context.present_round, frontiers.highest(), own_frontier}) +
                                           horizon_of(attach, context);
  if (lease == nullptr) {
    if (is_held(request, context)) {
      if (!request.binding) bar(request, LeaseState::held, context);
      return {LeaseState::held};
    }
    if (must_wait(request, context.campus)) return {LeaseState::forgotten};
    if (too_far) return {LeaseState::beyond_horizon};
    lease = request.binding ? &take_over(request, context) : &claim(request, context);
  }
  if (too_far) end(*lease, LeaseState::beyond_horizon, context);
  // A source that runs late may have only final rounds to offer, and must be let in all the same.
  const Round old_news = context.format_version == 1 ? frontiers.final_below() : lease->end_frontier;
  const bool has_news = binding || attach.offered.end > old_news;
  if (lease->state == LeaseState::lapsed && has_news && !attach.goodbye) resume(*lease, context);
  if (lease->state == LeaseState::active) {
    if (binding && !std::exchange(lease->binding, true)) lease->seal = {frontier_of(*lease, frontiers)};
    frontiers.skip_to(lease->first_starter, attach.offered.first);
  }
  if (attach.goodbye) say_goodbye(*lease, request.bequest, context);
  Grant grant = grant_for(*lease, attach, frontiers);
  if (lease->succession.is_bequeathed()) grant.state = LeaseState::released;
  if (request.binding && !attach.resuming && !lease->inheritance.empty())
    grant.inheritance = lease->inheritance;
  if (request.binding && !grant.reported) grant.reported.emplace();
  if (request.binding) grant.binding = lease->binding_state(context.campus, context.unix_time);
  return grant;
}

// An heir may have readings of sensors that a later edit has retired.
bool Leases::is_allowed(const AttachSource& request, const Campus& campus) const {
  const std::optional<Claim> claim = claim_of(request);
  const auto former = claim ? active_.find(claim->former.token) : active_.end();
  return may_claim(campus, request, former != active_.end() && former->second.segment == request.segment);
}

// The leases that a new one would replace: those with any of its sensors, one that names it as heir, and
// those of its segment that its gateway has outlived.
std::set<std::uint64_t> Leases::predecessors_of(const AttachSource& request, const Campus& campus) const {
  std::set<std::uint64_t> tokens = holders_of(request.attach.sensors);
  if (!request.binding) return tokens;
  const FormerLease former = claim_of(request).value_or(Claim{}).former;
  for (const auto& [token, lease] : active_) {
    if (lease.segment == request.segment &&
        (lease.succession.bequest().heir == request.attach.token || token == former.token))
      tokens.insert(token);
  }
  if (former.token == 0) return tokens;
  for (const FormerId& ids : former_ids_of(request, campus)) {
    const Lease* lease = binder_of(ids.former);
    if (lease != nullptr && lease->segment == request.segment && is_outlived(*lease, former))
      tokens.insert(lease->token);
  }
  return tokens;
}

// Whether the lease had ended when the claimant's last one did, in a history that a restore has cut off. A
// restored log gives the same incarnations again and a clock may be wrong, so both must say so.
bool Leases::is_outlived(const Lease& lease, const FormerLease& former) const {
  return lease.token == former.token ||
         (find(former.token) == nullptr && lease.incarnation < former.incarnation &&
          lease.changed_unix < former.granted_unix);
}

bool Leases::is_held(const AttachSource& request, const Context& context) {
  const std::uint64_t asker = request.attach.token;
  const std::optional<Claim> claim = claim_of(request);
  bool is_held = false;
  for (const std::uint64_t token : predecessors_of(request, context.campus)) {
    Lease& lease = active_.at(token);
    if (!lease.binding) continue;
    const bool was_outlived = claim && is_outlived(lease, claim->former);
    // Sensors that have moved from it would otherwise wait for a goodbye that was said in the lost history.
    if (was_outlived && !lease.succession.is_bequeathed())
      lease.succession.bequeath({asker, Succession::blank_note()}, context.unix_time);
    const bool passes = claim ? lease.succession.is_left_to(asker) || was_outlived
                              : request.binding && lease.succession.may_pass_to(asker, context.unix_time);
    is_held |= !passes;
    if (request.binding) lease.succession.note_standby(asker, context.unix_time);
  }
  return is_held;
}

// A sensor cannot start under its new id while a gateway may still take its readings under an earlier one.
bool Leases::must_wait(const AttachSource& request, const Campus& campus) const {
  const std::optional<Claim> claim = claim_of(request);
  if (!claim || claim->only_asks) return claim.has_value();
  return std::ranges::any_of(former_ids_of(request, campus), [&](const FormerId& ids) {
    const Lease* lease = binder_of(ids.former);
    if (lease == nullptr || predecessors_of(request, campus).contains(lease->token)) return false;
    // A gateway goes on taking readings between its goodbye and its own heir's grant.
    if (!lease->succession.is_bequeathed()) return true;
    return lease->succession.bequest().heir != 0 && !(is_unforeseen_heir(request, claim->former, campus) &&
                                                      may_wait_for(lease->segment, request.segment, campus));
  });
}

// A gateway lets go of sensors before it asks for moved ones, so heirs do not wait for each other. It cannot
// do so for a lease that it no longer knows it has, as after a restore.
bool Leases::is_unforeseen_heir(const AttachSource& request, const FormerLease& former,
                                const Campus& campus) const {
  return find(former.token) == nullptr &&
         std::ranges::any_of(predecessors_of(request, campus), [&](std::uint64_t token) {
           const Lease& lease = active_.at(token);
           return lease.succession.bequest().heir != 0 || is_outlived(lease, former);
         });
}

// Whether one segment's heir may be waiting for another's, perhaps through others, as when sensors are
// swapped.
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

// An heir's campus may be so old that a gateway has since started one of its sensors under a later id.
bool Leases::is_superseded(SensorId sensor, const Campus& campus) const {
  if (!campus.sensors[sensor].retired()) return false;
  for (SensorId later = sensor + 1; later < holder_.size(); ++later) {
    if (campus.sensors[later].name != campus.sensors[sensor].name) continue;
    if (const Lease* lease = find(holder_[later]); lease != nullptr && lease->binding) return true;
  }
  return false;
}

void Leases::start_after_former_ids(const AttachSource& request, const std::set<SensorId>& continued,
                                    const Context& context) {
  for (const auto& [sensor, former] : former_ids_of(request, context.campus)) {
    if (!was_ever_leased(former)) continue;
    end_holder_of(sensor, LeaseState::fenced, context);
    const Lease* lease = find(holder_[former]);
    context.strays.pass_on(former, sensor);
    const Round end =
        std::max(context.frontiers.frontier(former), lease != nullptr ? lease->end_frontier : 0);
    // Otherwise its last lease has brought it back from there.
    if (end <= context.credible_until || !continued.contains(sensor)) context.frontiers.postpone(sensor, end);
  }
}

// An earlier request of a source that has stopped may still be on its way, and would take a lease that nobody
// ends.
void Leases::bar(const AttachSource& request, LeaseState reason, const Context& context) {
  const Attach& attach = request.attach;
  ended_[attach.token] = {.token = attach.token,
                          .segment = request.segment,
                          .sensors = attach.sensors,
                          .first_starter = attach.sensors.ranges().front().first,
                          .state = reason,
                          .changed_unix = context.unix_time};
}

void Leases::withdraw(const AttachSource& request, const Context& context) {
  const Attach& attach = request.attach;
  if (may_claim(context.campus, request)) bar(request, LeaseState::released, context);
  for (auto& [token, lease] : active_) {
    if (lease.segment == request.segment)
      lease.succession.withdraw(attach.token, request.bequest.heir, context.unix_time);
  }
  release_unwanted(context);
}

void Leases::say_goodbye(Lease& lease, const Bequest& bequest, const Context& context) {
  if (lease.succession.is_bequeathed()) return;
  if (lease.binds()) lease.succession.bequeath(bequest, context.unix_time);
  if (!lease.succession.is_bequeathed() || !can_be_inherited(lease, context))
    end(lease, LeaseState::released, context);
}

void Leases::release_unwanted(const Context& context) {
  for (auto next = active_.begin(); next != active_.end();) {
    Lease& lease = next++->second;
    if (lease.succession.is_bequeathed() && !can_be_inherited(lease, context))
      end(lease, LeaseState::released, context);
  }
}

// Of several bequests only one is taken up. The others' sensors begin where their leases ended.
Lease& Leases::take_over(const AttachSource& request, const Context& context) {
  Bytes note;
  Seal seal;
  Succession succession;
  std::set<SensorId> continued;
  const bool has_claim = claim_of(request).has_value();
  for (const std::uint64_t token : predecessors_of(request, context.campus)) {
    Lease& former = active_.at(token);
    if (!former.binding) continue;
    note = former.succession.bequest().note;
    seal = former.seal;
    former.sensors.for_each([&](SensorId id) {
      if (context.frontiers.frontier(id) == frontier_of(former, context.frontiers)) continued.insert(id);
    });
    if (has_claim) succession.adopt_standbys(former.succession, request.attach.token);
    end(former, LeaseState::released, context);
  }
  if (has_claim) start_after_former_ids(request, continued, context);
  Lease& lease = claim(request, context, continued);
  lease.binding = true;
  lease.inheritance = std::move(note);
  lease.succession = std::move(succession);
  if (has_claim) lease.changed_unix = context.unix_time;
  set_seal(lease, seal.trails ? seal : Seal{frontier_of(lease, context.frontiers)});
  return lease;
}

bool Leases::take(const Supplement& supplement, Frontiers& frontiers) {
  Lease* lease = find(supplement.token);
  if (lease == nullptr || !lease->binds() || lease->segment != supplement.segment) return false;
  if (supplement.first != lease->supplements) return false;
  const Round closed_below = lease->seal.trails ? lease->seal.below : frontier_of(*lease, frontiers);
  bool is_inside = true;
  for (const Partial& partial : supplement.partials) {
    is_inside &= partial.rounds.first >= closed_below;
    partial.cover->sensors.for_each([&](SensorId id) { is_inside &= lease->sensors.contains(id); });
  }
  if (!is_inside) return false;

  for (const Partial& partial : supplement.partials) frontiers.note_taken(partial.rounds);
  lease->supplements += supplement.reading_count();
  if (const Seal& seal = supplement.seal; seal > lease->seal) {
    // A longer lateness alone does not show that the holder has stored the note.
    if (Seal{seal.below, seal.trails, lease->seal.lateness} > lease->seal) lease->inheritance = {};
    set_seal(*lease, {std::max(seal.below, closed_below), seal.trails, seal.lateness});
  }
  return true;
}

void Leases::set_seal(Lease& lease, Seal seal) {
  if (lease.seal.trails) trailing_seals_.erase(trailing_seals_.find(lease.seal.below));
  if (seal.trails) trailing_seals_.insert(seal.below);
  lease.seal = seal;
}

const Lease* Leases::find(std::uint64_t token) const {
  for (const ByToken* leases : {&active_, &ended_}) {
    if (const auto found = leases->find(token); found != leases->end()) return &found->second;
  }
  return nullptr;
}

const Lease* Leases::active_holder_of(SensorId sensor) const {
  const auto found = was_ever_leased(sensor) ? active_.find(holder_[sensor]) : active_.end();
  return found != active_.end() && found->second.sensors.contains(sensor) ? &found->second : nullptr;
}

const Lease* Leases::binder_of(SensorId sensor) const {
  const Lease* lease = active_holder_of(sensor);
  return lease != nullptr && lease->binding ? lease : nullptr;
}

std::set<std::uint64_t> Leases::holders_of(const SensorSet& sensors) const {
  std::set<std::uint64_t> tokens;
  sensors.for_each([&](SensorId id) {
    if (const Lease* lease = active_holder_of(id)) tokens.insert(lease->token);
  });
  return tokens;
}

std::set<std::uint64_t> Leases::disturbed_by(const AttachSource& request, const Campus& campus) const {
  const Attach& attach = request.attach;
  if (const Lease* lease = find(attach.token)) {
    const bool is_own = lease->segment == request.segment && lease->state == LeaseState::active;
    return is_own ? std::set{attach.token} : std::set<std::uint64_t>{};
  }
  if (attach.goodbye || attach.resuming || !is_allowed(request, campus) || must_wait(request, campus))
    return {};
  std::set<std::uint64_t> tokens = predecessors_of(request, campus);
  const FormerLease former = claim_of(request).value_or(Claim{}).former;
  const auto stays = [&](std::uint64_t token) {
    const Lease& lease = *find(token);
    return lease.binding && !(request.binding && lease.succession.is_bequeathed()) &&
           !is_outlived(lease, former);
  };
  if (std::ranges::any_of(tokens, stays)) tokens.clear();
  return tokens;
}

Lease& Leases::claim(const AttachSource& request, const Context& context,
                     const std::set<SensorId>& continued) {
  const Attach& attach = request.attach;
  Lease lease{attach.token, 0, request.segment, attach.sensors};
  Round first_start = ~Round{0};
  holder_.resize(context.campus.sensors.size());
  // A retired sensor's next id may have started already.
  const auto has_strayed = [&](SensorId id) {
    return context.frontiers.frontier(id) > context.credible_until && !continued.contains(id) &&
           !context.campus.sensors[id].retired();
  };
  bool any_strayed = false;
  attach.sensors.for_each([&](SensorId id) {
    end_holder_of(id, LeaseState::fenced, context);
    any_strayed |= has_strayed(id);
    holder_[id] = attach.token;
  });
  // A gateway takes no rounds as reported, and a lease at the present must not stand far ahead too.
  lease.reported = context.frontiers.pass_on_holes(attach.sensors, !request.binding && !any_strayed);
  attach.sensors.for_each([&](SensorId id) {
    if (has_strayed(id)) {
      context.strays.reopen(id, {context.open_from, context.frontiers.frontier(id)});
      context.frontiers.bring_back(id, context.open_from);
    }
    LeaseRun run = first_run_of(id, request, context);
    if (is_superseded(id, context.campus)) run.taken.add({0, no_round});
    if (run.start < first_start) std::tie(lease.first_starter, first_start) = std::pair(id, run.start);
    if (!lease.runs.empty() && lease.runs.back().series == run.series &&
        lease.runs.back().start == run.start && lease.runs.back().taken == run.taken) {
      ++lease.runs.back().count;
    } else {
      lease.runs.push_back(run);
    }
  });
  // A new lease is one that lapsed before round 0.
  Lease& stored = ended_[attach.token] = std::move(lease);
  resume(stored, context);
  return stored;
}

void Leases::resume(Lease& lease, const Context& context) {
  const Round final_below = context.frontiers.final_below();
  if (lease.end_frontier < final_below) lease.late.push_back({lease.end_frontier, final_below});
  // A source that has not heard of the late rounds would take a later round's verdict to cover them too.
  lease.incarnation = ++last_incarnation_;
  // It has been told that its own holes are late.
  context.frontiers.pass_on_holes(lease.sensors, false);
  context.frontiers.open(lease.sensors, lease.incarnation, lease.reported);
  lease.state = LeaseState::active;
  active_.insert(ended_.extract(lease.token));
  movers_.clear();
}

void Leases::end_holder_of(SensorId sensor, LeaseState reason, const Context& context) {
  if (!was_ever_leased(sensor)) return;
  // A token that was forgotten may since have been used for other sensors.
  Lease* lease = find(holder_[sensor]);
  if (lease != nullptr && lease->sensors.contains(sensor)) end(*lease, reason, context);
}

void Leases::end(Lease& lease, LeaseState reason, const Context& context) {
  if (lease.state > LeaseState::lapsed) return;
  GROVE_ASSERT(!lease.binding || reason == LeaseState::released || reason == LeaseState::retired);
  set_seal(lease, {lease.seal.below});
  if (lease.state == LeaseState::active) {
    const RoundSet& rounds = context.frontiers.rounds_of(lease.first_starter);
    lease.end_frontier = rounds.end();
    rounds.for_each_gap_in({0, rounds.end()}, [&](RoundRange hole) { lease.late.push_back(hole); });
    context.frontiers.close(lease.sensors);
    ended_.insert(active_.extract(lease.token));
    movers_.clear();
  }
  // Only a goodbye or a retirement speaks for all its sensors. Otherwise each keeps its own grace.
  if (reason == LeaseState::released || lease.binding) {
    lease.sensors.for_each([&](SensorId id) { context.frontiers.set_expected(id, false); });
  }
  lease.state = reason;
  lease.changed_unix = context.unix_time;
  lease.succession = {};
  lease.inheritance = {};
}

void Leases::forget_old(const Context& context) {
  std::erase_if(ended_, [&](const auto& item) {
    const Lease& lease = item.second;
    const Micros age = context.unix_time - lease.changed_unix;
    const Micros retention = context.campus.retention;
    return age > min_lease_memory && (lease.state == LeaseState::released ||
                                      lease.state == LeaseState::held || (retention > 0 && age > retention));
  });
}

const std::vector<Leases::Mover>& Leases::movers() const {
  if (!movers_.empty()) return movers_;
  for (const auto& [token, lease] : active_) movers_.push_back({lease.first_starter, lease.sensors.size()});
  std::ranges::sort(movers_, {}, &Mover::first_starter);
  return movers_;
}

void Leases::save(ByteWriter& out) const {
  out.number(active_.size() + ended_.size());
  for (const ByToken* leases : {&active_, &ended_}) {
    for (const auto& [token, lease] : *leases) {
      encode(out, lease);
      encode(out, lease.reported);
      encode(out, lease.binding);
      encode(out, lease.seal);
      encode(out, lease.supplements);
      encode(out, lease.succession);
      encode(out, lease.inheritance);
    }
  }
  encode(out, holder_);
  encode(out, last_incarnation_);
}

void Leases::load(ByteReader& in, const Frontiers& frontiers, std::uint64_t format_version) {
  for (std::size_t left = in.count(); left > 0; --left) {
    auto lease = decoded<Lease>(in);
    if (format_version >= 2) {
      decode(in, lease.reported);
      decode(in, lease.binding);
      set_seal(lease, decoded<Seal>(in));
      decode(in, lease.supplements);
      decode(in, lease.succession);
      decode(in, lease.inheritance);
    }
    require_format(lease.sensors.end_id() <= frontiers.size() && lease.sensors.contains(lease.first_starter),
                   "a checkpoint has a lease outside its campus");
    require_format(
        lease.binds() || (!lease.seal.trails && !(lease.binding && lease.state == LeaseState::lapsed)),
        "a checkpoint has a binding lease in an impossible state");
    require_format(lease.state != LeaseState::active || frontiers.is_lease(lease.sensors, lease.incarnation),
                   "a checkpoint's leases do not match its sensors");
    ByToken& leases = lease.state == LeaseState::active ? active_ : ended_;
    const std::uint64_t token = lease.token;
    leases.emplace(token, std::move(lease));
  }
  decode(in, holder_);
  decode(in, last_incarnation_);
  for (SensorId sensor = 0; sensor < frontiers.size(); ++sensor) {
    require_format(frontiers.leased(sensor) == (active_holder_of(sensor) != nullptr),
                   "a checkpoint's leases do not match its sensors");
  }
}

}  // namespace grove
