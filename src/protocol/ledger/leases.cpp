#include "protocol/ledger/leases.h"

#include <utility>

#include "base/assert.h"
#include "protocol/ledger/declined_rounds.h"
#include "protocol/seats/sensors_digest.h"

namespace grove {
namespace {

// Long enough to outlive any copy of the lease's first request, which would claim the sensors anew.
constexpr Micros min_lease_memory = second * 24 * 3600;
// A replay with gaps is ahead of the clock too.
constexpr Micros min_horizon = second * 3600;

bool may_claim(const Campus& campus, const AttachSource& request) {
  const Attach& attach = request.attach;
  bool allowed =
      attach.token != 0 && are_of_segment(attach.sensors, attach.sensors_digest, request.segment, campus);
  attach.sensors.for_each([&](SensorId id) { allowed = allowed && !campus.sensors[id].retired(); });
  return allowed;
}

// The log is cut only from its start, so a reading keeps all that follows it until its own round is dropped.
// A minority may therefore leap no further than results are kept, and one wrong clock cannot fill the disks.
Round horizon_of(const Attach& attach, const Leases::Context& context) {
  const Campus& campus = context.campus;
  if (campus.retention == 0) return horizon_rounds;
  std::size_t in_service = 0;
  for (const Segment& segment : campus.segments) in_service += segment.sensors.size();
  if (attach.sensors.size() > in_service / 2) return horizon_rounds;
  return std::min<Round>(horizon_rounds, std::max(campus.retention, min_horizon) / campus.round_period + 1);
}

// For a sensor that is about to be leased anew.
LeaseRun first_run_of(SensorId sensor, const Leases& leases, const Leases::Context& context) {
  const Round start = std::max(context.frontiers.frontier(sensor), context.frontiers.final_below());
  LeaseRun run = run_of(sensor, {{start, no_round}, context.strays.taken_for(sensor, start)}, context.campus);
  run.formers =
      leases.former_series_of(sensor, run.start, context.campus, context.namesakes, context.version_starts);
  return run;
}

// A retired sensor's next id may have started already.
bool is_astray(SensorId sensor, const Leases::Context& context) {
  return context.frontiers.frontier(sensor) > context.credible_until &&
         !context.campus.sensors[sensor].retired();
}

// For sensors that are about to be leased anew.
EarlierLeases earlier_leases_of(const SensorSet& sensors, const Frontiers& frontiers, Round begun_by,
                                Round left_by) {
  Round lowest = no_round;
  sensors.for_each([&](SensorId id) { lowest = std::min(lowest, frontiers.frontier(id)); });
  const Round start = std::max(lowest, frontiers.final_below());
  Round end = 0;
  sensors.for_each([&](SensorId id) {
    if (const Round own = frontiers.frontier(id); own <= start) end = std::max(end, own);
  });
  end = std::min(end, std::max(begun_by, left_by));
  return {std::min(begun_by, end), end};
}

// The last round in which a last holder of these sensors began, or no_round if that is unknown.
Round latest_start_of_holders(const SensorSet& sensors, const Leases& leases, const Namesakes& namesakes) {
  Round latest = 0;
  std::set<const Lease*> seen;
  sensors.for_each([&](SensorId id) {
    const Lease* const holder = leases.last_holder_of(id);
    // A new id may have taken over the frontier of a former one.
    if (holder == nullptr ? leases.was_ever_leased(id) || namesakes.has_any(id) : holder->seating.has_value())
      latest = no_round;
    if (holder == nullptr || !seen.insert(holder).second) return;
    for (const LeaseRun& run : holder->runs) latest = std::max(latest, run.start);
  });
  return latest;
}

// The last round in which a last holder of these sensors said goodbye, or no_round if one did not. An Excuse
// may since have moved them further, over rounds that no source has passed.
Round latest_goodbye_of_holders(const SensorSet& sensors, const Leases& leases, const Namesakes& namesakes) {
  Round latest = 0;
  sensors.for_each([&](SensorId id) {
    const Lease* const holder = leases.last_holder_of(id);
    const bool has_left =
        holder != nullptr && holder->state == LeaseState::released && !namesakes.has_any(id);
    latest = std::max(latest, has_left ? holder->end_frontier : no_round);
  });
  return latest;
}

Grant grant_for(const Lease& lease, const Attach& attach, const Frontiers& frontiers) {
  Grant grant{lease.state, lease.frontier(frontiers), {}, lease.runs, lease.incarnation};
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

void require_possible(const Lease& lease, const Frontiers& frontiers) {
  require_format(lease.sensors.end_id() <= frontiers.size() && lease.sensors.contains(lease.first_starter) &&
                     (!lease.seating || lease.seating->seats.sensors() == lease.sensors),
                 "a checkpoint has a lease outside its campus");
  require_format(lease.binds() || lease.seating ||
                     (!lease.seal.trails && !(lease.binding && lease.state == LeaseState::lapsed)),
                 "a checkpoint has a binding lease in an impossible state");
  require_format(!lease.has_track() || frontiers.is_lease(lease.sensors, lease.incarnation),
                 "a checkpoint's leases do not match its sensors");
}

}  // namespace

bool are_of_segment(const SensorSet& sensors, std::uint64_t digest, SegmentId segment, const Campus& campus) {
  if (sensors.empty() || sensors.end_id() > campus.sensors.size()) return false;
  bool all_are = true;
  sensors.for_each([&](SensorId id) { all_are &= campus.sensors[id].segment == segment; });
  return all_are && sensors_digest(campus, sensors) == digest;
}

LeaseRun run_of(SensorId sensor, const Seat& seat, const Campus& campus) {
  const Metric& metric = campus.metric_of(sensor);
  return {1,
          campus.sensors[sensor].series,
          metric.steps,
          seat.rounds.first,
          metric.has_extremes,
          seat.taken,
          metric.band_edges};
}

void bring_back_if_astray(SensorId sensor, const Leases::Context& context) {
  if (!is_astray(sensor, context)) return;
  const Round end = context.frontiers.frontier(sensor);
  const Round added = service_of(context.campus.sensors[sensor], context.version_starts).first;
  const Round first = std::max(context.open_from, std::min(added, end));
  context.strays.reopen(sensor, {first, end});
  context.frontiers.bring_back(sensor, first);
}

Grant Leases::attach(const AttachSource& request, bool is_seated, const Context& context) {
  const Attach& attach = request.attach;
  Frontiers& frontiers = context.frontiers;
  Lease* lease = table_.edit(attach.token);
  if (lease == nullptr && attach.goodbye) {
    if (request.binding && may_claim(context.campus, request)) bar(request, LeaseState::released, context);
    return {LeaseState::released};
  }
  if (lease == nullptr && attach.resuming) return {LeaseState::forgotten};
  const bool allowed = lease != nullptr
                           ? lease->segment == request.segment && lease->sensors == attach.sensors
                           : may_claim(context.campus, request);
  if (!allowed) return {LeaseState::not_allowed};

  const Round own_frontier = lease != nullptr ? lease->frontier(frontiers) : 0;
  const bool binding = request.binding || (lease != nullptr && lease->binding);
  const bool too_far = !binding && attach.offered.first >
                                       std::max({context.present_round, frontiers.highest(), own_frontier}) +
                                           horizon_of(attach, context);
  if (lease == nullptr) {
    if (is_seated || any_bound(attach.sensors, context.namesakes)) {
      if (!request.binding) bar(request, LeaseState::held, context);
      return {LeaseState::held};
    }
    if (too_far) return {LeaseState::beyond_horizon};
    lease = &claim(request, context);
  }
  if (lease->stints.run() != request.dating.run) begin_stint(*lease, request.dating.run, frontiers);
  if (too_far) end(*lease, LeaseState::beyond_horizon, context);
  go_on(*lease, request, context);

  Grant grant = grant_for(*lease, attach, frontiers);
  if (request.binding && !grant.reported) grant.reported.emplace();
  if (request.binding) grant.binding = lease->binding_state(context.campus, context.unix_time);
  return grant;
}

void Leases::go_on(Lease& lease, const AttachSource& request, const Context& context) {
  const Attach& attach = request.attach;
  Frontiers& frontiers = context.frontiers;
  lease.is_end_known = lease.state > LeaseState::lapsed;
  // A source that runs late may have only final rounds to offer, and must be let in all the same.
  const bool has_news = request.binding || attach.offered.end > lease.end_frontier;
  if (lease.state == LeaseState::lapsed && has_news && !attach.goodbye) resume(lease, context);
  if (lease.state == LeaseState::active) {
    if (request.binding && !std::exchange(lease.binding, true)) lease.seal = {lease.frontier(frontiers)};
    if (request.dating.has_declined)
      add_skipped(lease.late, frontiers.rounds_of(lease.first_starter), attach.offered.first);
    frontiers.skip_to(lease.first_starter, attach.offered.first);
  }
  if (!attach.goodbye) return;
  // The next upload of these sensors must not be late just because another's has come first.
  const Dating& dating = request.dating;
  const bool may_return = !dating.is_replay && (dating.is_dated() || context.goes_by_clock);
  end(lease, LeaseState::released, context, may_return);
}

bool Leases::is_bound_by_sender(SensorId sensor, const Namesakes& namesakes) const {
  bool is_bound = false;
  namesakes.for_all(sensor, [&](SensorId id) {
    const Lease* const binder = binder_of(id);
    is_bound |= binder != nullptr && !binder->seating;
  });
  return is_bound;
}

bool Leases::knows_binding_lease() const {
  const auto is_binding = [](const auto& each) { return each.second.binding; };
  return !off_track().empty() || std::ranges::any_of(active(), is_binding) ||
         std::ranges::any_of(ended(), is_binding);
}

bool Leases::any_bound(const SensorSet& sensors, const Namesakes& namesakes) const {
  bool found = false;
  sensors.for_each([&](SensorId id) { found = found || is_bound_by_sender(id, namesakes); });
  return found;
}

// The SeatBook sees to the ids that gateways still have.
void Leases::start_after_namesakes(SensorId sensor, const Context& context) {
  const Lease* const own = last_holder_of(sensor);
  context.namesakes.for_each(sensor, [&](SensorId other) {
    context.strays.pass_on(other, sensor);
    const Lease* const last = last_holder_of(other);
    if (!was_ever_leased(other) || (last != nullptr && last->binds())) return;
    // Once is enough, and a second time would undo its return from a leap.
    if (was_ever_leased(sensor) &&
        (last == nullptr || (own != nullptr && own->incarnation > last->incarnation)))
      return;
    end_holder_of(sensor, LeaseState::fenced, context);
    context.frontiers.postpone(sensor, spoken_end(other, context.frontiers));
  });
}

Round Leases::spoken_end(SensorId sensor, const Frontiers& frontiers) const {
  const Lease* const lease = last_holder_of(sensor);
  return std::max(frontiers.frontier(sensor), lease != nullptr ? lease->end_frontier : 0);
}

// An earlier request of a source that has stopped may still be on its way, and would take a lease that nobody
// ends.
void Leases::bar(const AttachSource& request, LeaseState reason, const Context& context) {
  const Attach& attach = request.attach;
  table_.add({.token = attach.token,
              .segment = request.segment,
              .sensors = attach.sensors,
              .first_starter = attach.sensors.ranges().front().first,
              .state = reason,
              .changed_unix = context.unix_time});
}

bool Leases::take(const Supplement& supplement, Frontiers& frontiers) {
  Lease* const lease = table_.edit(supplement.token);
  if (lease == nullptr || !lease->binds() || lease->segment != supplement.segment) return false;
  if (supplement.first != lease->supplements ||
      supplement.end < supplement.first + supplement.reading_count() + supplement.repeats.size())
    return false;
  const Round closed_below = lease->seal.trails ? lease->seal.below : lease->frontier(frontiers);
  const auto may_fill = [&](SensorId sensor, RoundRange rounds) {
    if (!lease->seating)
      return lease->sensors.contains(sensor) &&
             rounds.first >= std::max(closed_below, frontiers.start_of(sensor));
    const Seat* const seat = lease->seating->seats.find(sensor);
    return seat != nullptr && rounds.first >= std::max(closed_below, seat->rounds.first) &&
           seat->ahead.first_gap_in({std::max(rounds.first, seat->rounds.end), rounds.end}).empty();
  };
  bool is_inside = lease->seating || (supplement.repeats.empty() && supplement.repeated_below == 0);
  for (const Partial& partial : supplement.partials)
    partial.cover->sensors.for_each([&](SensorId id) { is_inside &= may_fill(id, partial.rounds); });
  // A repeat may be from before its seat had an end. A later one then cuts it short.
  for (const Repeat& repeat : supplement.repeats)
    is_inside &= may_fill(repeat.sensor, {repeat.rounds.first, 0});
  if (!is_inside) return false;

  lease->supplements = supplement.end;
  lease->repeated_below = std::max(lease->repeated_below, supplement.repeated_below);
  if (const Seal& seal = supplement.seal; seal > lease->seal)
    set_seal(*lease, {std::max(seal.below, closed_below), seal.trails, seal.lateness});
  Round& end = lease->supplements_end;
  if (lease->repeated_below > 0) end = std::max({end, lease->repeated_below, lease->seal.below});
  for (const Partial& partial : supplement.partials) end = std::max(end, partial.rounds.end);
  frontiers.note_taken({0, end});
  return true;
}

void Leases::set_seal(Lease& lease, Seal seal) {
  if (lease.has_track()) {
    count_seal(seal);
    uncount_seal(lease.seal);
  }
  lease.seal = seal;
}

void Leases::count_seal(Seal seal) {
  if (seal.trails) ++trailing_seals_[seal.below];
}

void Leases::uncount_seal(Seal seal) {
  if (!seal.trails) return;
  const auto counted = trailing_seals_.find(seal.below);
  if (--counted->second == 0) trailing_seals_.erase(counted);
}

const Lease* Leases::active_holder_of(SensorId sensor) const {
  const Lease* const lease = last_holder_of(sensor);
  return lease != nullptr && lease->has_track() ? lease : nullptr;
}

const Lease* Leases::binder_of(SensorId sensor) const {
  const Lease* lease = active_holder_of(sensor);
  return lease != nullptr && lease->binding ? lease : nullptr;
}

std::set<std::uint64_t> Leases::holders_of(const SensorSet& sensors) const {
  std::set<std::uint64_t> tokens;
  for_each_holding(sensors, [&](SensorRange, const Lease* lease) {
    if (lease != nullptr && lease->has_track()) tokens.insert(lease->token);
  });
  return tokens;
}

std::set<std::uint64_t> Leases::disturbed_by(const AttachSource& request, const Campus& campus,
                                             const Namesakes& namesakes) const {
  const Attach& attach = request.attach;
  if (const Lease* lease = find(attach.token)) {
    const bool is_own = lease->segment == request.segment && lease->state == LeaseState::active;
    return is_own ? std::set{attach.token} : std::set<std::uint64_t>{};
  }
  if (attach.goodbye || attach.resuming || !may_claim(campus, request) ||
      any_bound(attach.sensors, namesakes))
    return {};
  return holders_of(attach.sensors);
}

Lease& Leases::claim(const AttachSource& request, const Context& context) {
  const Attach& attach = request.attach;
  // A new lease is one that lapsed before round 0.
  Lease& lease = table_.add({.token = attach.token,
                             .segment = request.segment,
                             .sensors = attach.sensors,
                             .state = LeaseState::lapsed,
                             .stints = Stints(request.dating.run)});
  const Round begun_by = latest_start_of_holders(attach.sensors, *this, context.namesakes);
  const Round left_by = latest_goodbye_of_holders(attach.sensors, *this, context.namesakes);
  bool any_strayed = false;
  attach.sensors.for_each([&](SensorId id) {
    start_after_namesakes(id, context);
    end_holder_of(id, LeaseState::fenced, context);
    any_strayed |= is_astray(id, context);
    table_.set_holder(id, lease);
  });
  // A binding source takes no rounds as reported, and a lease at the present must not stand far ahead too.
  lease.reported = context.frontiers.pass_on_holes(attach.sensors, !request.binding && !any_strayed);
  if (!any_strayed && !request.binding)
    lease.earlier = earlier_leases_of(attach.sensors, context.frontiers, begun_by, left_by);
  Round first_start = ~Round{0};
  attach.sensors.for_each([&](SensorId id) {
    bring_back_if_astray(id, context);
    lease.append(id, first_run_of(id, *this, context), first_start);
  });
  resume(lease, context);
  return lease;
}

void Leases::begin_stint(Lease& lease, RunId run, Frontiers& frontiers) {
  lease.stints.begin(run, lease.passed(frontiers));
  // What the last run has on its way would otherwise count as this one's.
  if (lease.state == LeaseState::active)
    frontiers.reincarnate(lease.first_starter, lease.incarnation = ++last_incarnation_);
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
  table_.file_anew(lease);
}

void Leases::end_holder_of(SensorId sensor, LeaseState reason, const Context& context) {
  const Lease* const lease = last_holder_of(sensor);
  if (lease != nullptr && !lease->seating) end(*table_.edit(lease->token), reason, context);
}

void Leases::end(Lease& lease, LeaseState reason, const Context& context, bool may_return) {
  if (lease.state > LeaseState::lapsed) return;
  GROVE_ASSERT(!lease.binding || reason == LeaseState::released || reason == LeaseState::retired);
  set_seal(lease, {lease.seal.below});
  if (lease.state == LeaseState::active) {
    const RoundSet& rounds = context.frontiers.rounds_of(lease.first_starter);
    lease.end_frontier = rounds.end();
    rounds.for_each_gap_in({0, rounds.end()}, [&](RoundRange hole) { lease.late.push_back(hole); });
    context.frontiers.close(lease.sensors);
  }
  // Only a goodbye or a retirement speaks for all its sensors. Otherwise each keeps its own grace.
  if (reason == LeaseState::released || lease.binding) {
    lease.sensors.for_each([&](SensorId id) {
      if (!may_return || context.campus.sensors[id].retired()) context.frontiers.set_expected(id, false);
    });
  }
  lease.state = reason;
  lease.changed_unix = context.unix_time;
  table_.file_anew(lease);
}

void Leases::forget_old(const Context& context) {
  const auto is_needless = [&](const Lease& lease) {
    // After a restore, the open rounds before its seats would be taken for a sender's.
    if (lease.seating && lease.closed_below(context.frontiers) > context.frontiers.final_below())
      return false;
    if (is_record(lease)) return false;
    const Micros age = context.unix_time - lease.changed_unix;
    const Micros retention = context.campus.retention;
    return age > min_lease_memory && (lease.state == LeaseState::released ||
                                      lease.state == LeaseState::held || (retention > 0 && age > retention));
  };
  for (auto next = ended().begin(); next != ended().end();) {
    const Lease& lease = next++->second;
    if (!is_needless(lease)) continue;
    context.frontiers.touch(lease.sensors);
    table_.erase(lease.token);
  }
}

void Leases::save(ByteWriter& out) const {
  table_.save(out);
  encode(out, last_incarnation_);
}

void Leases::load(ByteReader& in, const Frontiers& frontiers) {
  table_.load(in, static_cast<SensorId>(frontiers.size()));
  decode(in, last_incarnation_);
  for (const ByToken* const some : {&active(), &off_track(), &ended()}) {
    for (const auto& [token, lease] : *some) require_possible(lease, frontiers);
  }
  for (const auto& [token, lease] : active()) count_seal(lease.seal);
  for (SensorId sensor = 0; sensor < frontiers.size(); ++sensor) {
    require_format(frontiers.leased(sensor) == (active_holder_of(sensor) != nullptr),
                   "a checkpoint's leases do not match its sensors");
  }
}

}  // namespace grove
