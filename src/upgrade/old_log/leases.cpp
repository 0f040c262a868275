#include "upgrade/old_log/leases.h"

#include <utility>

#include "base/assert.h"
#include "upgrade/old_log/declined_rounds.h"
#include "upgrade/old_log/sensors_digest.h"

namespace grove::old {
namespace {

// Long enough to outlive any copy of the lease's first request, which would claim the sensors anew.
constexpr Micros min_lease_memory = second * 24 * 3600;
// A replay with gaps is ahead of the clock too.
constexpr Micros min_horizon = second * 3600;

bool may_claim(const Campus& campus, const AttachSource& request, bool is_heir = false) {
  // It may have readings of sensors that a later edit has retired.
  const bool may_be_retired = is_heir || (request.claim && request.claim->aim == Claim::Aim::go_on);
  const SensorSet& sensors = request.attach.sensors;
  if (request.attach.token == 0 || sensors.empty() || sensors.end_id() > campus.sensors.size()) return false;
  bool allowed = true;
  sensors.for_each([&](SensorId id) {
    allowed &=
        campus.sensors[id].segment == request.segment && (may_be_retired || !campus.sensors[id].retired());
  });
  return allowed && sensors_digest(campus, sensors) == request.attach.sensors_digest;
}

bool only_tells(const AttachSource& request) {
  return request.claim && request.claim->aim == Claim::Aim::tell;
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
  // The log may lack the lease that took over a bequest from the backup.
  const bool may_be_taken = context.roll_call.is_open() && lease.awaits_holder(context.roll_call);
  // However long an heir is silent, its gateway may have acknowledged readings.
  const bool has_heir = lease.succession.bequest().heir != 0 && context.format_version >= 4;
  return (lease.succession.is_awaited() || has_heir || may_be_taken) && can_be_found;
}

// An heir with an old campus may take up a retired id, for which no result has waited. It has acknowledged no
// reading of an id that was not left to it, and all others stand at or past their complete rounds.
void start_after_complete_rounds(const SensorSet& sensors, const Leases::Context& context) {
  for (const auto& [id, round] : context.complete_below) {
    if (sensors.contains(id)) context.frontiers.postpone(id, round);
  }
}

}  // namespace

const Lease* Leases::attach(const AttachSource& request, const Context& context) {
  const bool must_wait = awaits_roll_call(request, context);
  if (must_wait && !only_tells(request) && find(request.attach.token) == nullptr &&
      may_claim(context.campus, request))
    line_up(request, context);
  const Lease* const answered = must_wait ? nullptr : answer(request, context);
  if (Lease* const lease = find(request.attach.token); lease != nullptr && request.claim)
    lease->is_gateways |= context.format_version >= 5 && lease->segment == request.segment;
  return answered;
}

bool Leases::awaits_roll_call(const AttachSource& request, const Context& context) const {
  if (!request.claim || context.roll_call.admits(*request.claim, context.unix_time)) return false;
  const Lease* lease = find(request.attach.token);
  return lease != nullptr ? lease->awaits_holder(context.roll_call)
                          : !request.attach.goodbye && !request.attach.resuming;
}

const Lease* Leases::answer(const AttachSource& request, const Context& context) {
  const Attach& attach = request.attach;
  Frontiers& frontiers = context.frontiers;
  Lease* lease = find(attach.token);
  if (lease == nullptr && attach.goodbye) {
    if (request.binding) withdraw(request, context);
    return nullptr;
  }
  if (lease == nullptr && attach.resuming) return nullptr;
  // Even one whose sensors the restored campus lacks.
  if (lease == nullptr && request.claim) end_outlived(request, *request.claim, context);
  if (lease == nullptr && only_tells(request)) return nullptr;
  const std::optional<Format3Claim> old = Format3Claim::of(request);
  const bool allowed = lease != nullptr
                           ? lease->segment == request.segment && lease->sensors == attach.sensors
                           : may_claim(context.campus, request, old && has_former_lease(request, *old));
  if (!allowed) return nullptr;

  const Round own_frontier = lease != nullptr ? frontier_of(*lease, frontiers) : 0;
  const bool binding = request.binding || (lease != nullptr && lease->binding);
  const bool too_far = !binding && attach.offered.first >
                                       std::max({context.present_round, frontiers.highest(), own_frontier}) +
                                           horizon_of(attach, context);
  if (lease == nullptr) {
    if (const std::optional<LeaseState> refusal =
            old ? line_up(request, *old, context) : line_up(request, context)) {
      if (!request.binding) bar(request, *refusal, context);
      return nullptr;
    }
    if (context.format_version >= 5 && is_bound_under_former_id(request, context.campus)) {
      if (!request.binding) bar(request, LeaseState::held, context);
      return nullptr;
    }
    if (old ? must_wait(request, *old, context.campus)
            : must_wait(request, context.campus, context.roll_call))
      return nullptr;
    if (too_far) return nullptr;
    if (!request.binding) start_after_former_ids(request, {}, context);
    lease = request.binding ? &take_over(request, context) : &claim(request, context);
  }
  if (lease->stints.run() != request.dating.run) begin_stint(*lease, request.dating.run, frontiers);
  if (too_far) end(*lease, LeaseState::beyond_horizon, context);
  lease->is_end_known = lease->state > LeaseState::lapsed;
  // A source that runs late may have only final rounds to offer, and must be let in all the same.
  const Round old_news = context.format_version == 1 ? frontiers.final_below() : lease->end_frontier;
  const bool has_news = binding || attach.offered.end > old_news;
  if (lease->state == LeaseState::lapsed && has_news && !attach.goodbye) resume(*lease, context);
  // Its skips and its bequest rest on readings that the log may have lost. It must compare, and ask again.
  const HistoryId history = context.roll_call.history();
  const bool is_current = !request.claim || !attach.resuming || request.claim->history == history;
  // After a restore its holder may not know that it has been ended again. The open rounds are its
  // successor's.
  const bool is_over = lease->is_outlived && context.format_version >= 5;
  if (lease->state == LeaseState::active && is_current && !is_over) {
    if (!lease->succession.is_bequeathed()) lease->history = history;
    if (binding && !std::exchange(lease->binding, true)) lease->seal = {frontier_of(*lease, frontiers)};
    if (request.dating.has_declined)
      add_skipped(lease->late, frontiers.rounds_of(lease->first_starter), attach.offered.first);
    frontiers.skip_to(lease->first_starter, attach.offered.first);
  }
  if (attach.goodbye && is_current) say_goodbye(*lease, request.bequest, context);
  return lease;
}

void Leases::start_after_former_ids(const AttachSource& request, const std::set<SensorId>& continued,
                                    const Context& context) {
  const bool is_gateway = request.claim || Format3Claim::of(request);
  if (!is_gateway && context.format_version < 5) return;
  for (const auto& [sensor, former] : former_ids(context.campus, request.attach.sensors)) {
    // Once is enough, and a second time would undo its return from a leap.
    if (!was_ever_leased(former) || !(is_gateway || has_gone_on_since(former, sensor))) continue;
    end_holder_of(sensor, LeaseState::fenced, context);
    context.strays.pass_on(former, sensor);
    const Round end = spoken_end(former, context.frontiers);
    // Otherwise its last lease has brought it back from there.
    if (end <= context.credible_until || !continued.contains(sensor)) context.frontiers.postpone(sensor, end);
  }
}

// Only a gateway can lease an id again after it was retired.
bool Leases::has_gone_on_since(SensorId former, SensorId sensor) const {
  if (!was_ever_leased(sensor)) return true;
  const Lease* const of_former = find(holder_[former]);
  const Lease* const own = find(holder_[sensor]);
  return of_former != nullptr && of_former->binding &&
         (own == nullptr || own->incarnation < of_former->incarnation);
}

// After a restore a gateway may come with a retired id, whose sensor has an ordinary source by now. It takes
// the sensor from that one as it would under the same id.
void Leases::take_from_later_ids(const AttachSource& request, const Context& context) {
  bool any_retired = false;
  request.attach.sensors.for_each([&](SensorId id) { any_retired |= context.campus.sensors[id].retired(); });
  SensorSet unbound;
  for (SensorId id = 0; any_retired && id < holder_.size(); ++id) {
    if (was_ever_leased(id) && binder_of(id) == nullptr) unbound.append(id);
  }
  for (const auto& [later, sensor] : former_ids(context.campus, unbound)) {
    const Lease* const last = find(holder_[later]);
    // One that a gateway has had supersedes it.
    if (!request.attach.sensors.contains(sensor) || (last != nullptr && last->binding)) continue;
    end_holder_of(later, LeaseState::fenced, context);
    end_holder_of(sensor, LeaseState::fenced, context);
    context.strays.pass_on(later, sensor);
    context.frontiers.postpone(sensor, spoken_end(later, context.frontiers));
  }
}

Round Leases::spoken_end(SensorId sensor, const Frontiers& frontiers) const {
  const Lease* const lease = find(holder_[sensor]);
  return std::max(frontiers.frontier(sensor), lease != nullptr ? lease->end_frontier : 0);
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
  if (may_claim(context.campus, request)) bar(request, LeaseState::released, context);
  leave_line(request, request.bequest.heir, context);
}

void Leases::leave_line(const AttachSource& request, std::uint64_t heir, const Context& context) {
  for (auto& [token, lease] : active_) {
    if (lease.segment != request.segment) continue;
    if (context.format_version >= 4) lease.succession.put_heir_back_in_line(context.unix_time);
    lease.succession.withdraw(request.attach.token, heir, context.unix_time);
  }
  release_unwanted(context);
}

void Leases::say_goodbye(Lease& lease, const Bequest& bequest, const Context& context) {
  if (lease.succession.is_bequeathed()) return;
  if (lease.binds()) lease.succession.bequeath(bequest, context.unix_time);
  if (!lease.succession.is_bequeathed() || !can_be_inherited(lease, context)) release(lease, context);
}

// Its rounds are sealed, but the rest of its note is still of use to a gateway that comes later.
void Leases::release(Lease& lease, const Context& context) {
  if (lease.state > LeaseState::lapsed) return;
  Bytes note = context.format_version >= 4 ? lease.succession.bequest().note : Bytes();
  keep_legacy(lease, false, context);
  end(lease, LeaseState::released, context);
  lease.inheritance = std::move(note);
}

// The last lease of these sensors, and any note that it left. Earlier notes are of no more use.
Bytes Leases::take_last_word(const AttachSource& request) {
  std::uint64_t last = 0;
  Bytes note;
  for (auto& [token, lease] : ended_) {
    if (!lease.binding || lease.segment != request.segment || !lease.sensors.overlaps(request.attach.sensors))
      continue;
    Bytes left = std::exchange(lease.inheritance, {});
    if (lease.incarnation > last) std::tie(last, note) = std::pair(lease.incarnation, std::move(left));
  }
  return last == 0 ? Bytes() : LastWord{last, std::move(note)}.as_note();
}

void Leases::release_unwanted(const Context& context) {
  for (auto next = active_.begin(); next != active_.end();) {
    Lease& lease = next++->second;
    if (lease.succession.is_bequeathed() && !can_be_inherited(lease, context)) release(lease, context);
  }
}

void Leases::end_successions(const Context& context) {
  for (auto next = active_.begin(); next != active_.end();) {
    Lease& lease = next++->second;
    if (!lease.succession.is_bequeathed()) continue;
    if (const std::uint64_t heir = lease.succession.bequest().heir; heir == 0) {
      release(lease, context);
    } else if (find(heir) == nullptr) {
      lease.is_gateways = true;
      bar({lease.segment, {.token = heir, .sensors = lease.sensors}}, LeaseState::retired, context);
    }
  }
}

// Of several bequests one is the lease's inheritance, and the others are its legacies.
Lease& Leases::take_over(const AttachSource& request, const Context& context) {
  Bytes note;
  Seal seal;
  Round unsent_from = no_round;
  Succession succession;
  std::set<SensorId> continued;
  bool is_heir = false;
  const bool has_claim = request.claim.has_value();
  const std::uint64_t untouched = untouched_since(request, context);
  const std::optional<Format3Claim> old = Format3Claim::of(request);
  for (const std::uint64_t token :
       old ? predecessors_of(request, *old, context.campus) : predecessors_of(request)) {
    Lease& former = active_.at(token);
    if (!former.binding) continue;
    // An heir's gateway has acknowledged readings by the seal and the cells of its own last lease.
    if (!is_heir || context.format_version < 6) {
      note = former.succession.bequest().note;
      seal = former.seal;
    }
    is_heir |= former.succession.bequest().heir == request.attach.token && !former.is_outlived;
    if (!former.seal.trails) unsent_from = std::min(unsent_from, frontier_of(former, context.frontiers));
    former.sensors.for_each([&](SensorId id) {
      if (context.frontiers.frontier(id) == frontier_of(former, context.frontiers)) continued.insert(id);
    });
    if (former.awaits_holder(context.roll_call) && !context.roll_call.is_open())
      former.succession.forget_standbys_before(context.roll_call.midpoint_unix());
    if (has_claim || old) succession.adopt_standbys(former.succession, request.attach.token);
    keep_legacy(former, true, context);
    end(former, LeaseState::released, context);
  }
  // It may have stood in line under an earlier token, for sensors that it no longer wants.
  if (has_claim) leave_line(request, 0, context);
  // A moved sensor brings its open rounds, however far this segment has sealed its own.
  for (const auto& [sensor, former] : former_ids(context.campus, request.attach.sensors)) {
    const Lease* const last = last_holder_of(former);
    if (last == nullptr || was_ever_leased(sensor) ||
        !(last->succession.is_bequeathed() ? last->sensors : last->left.sensors).contains(former))
      continue;
    const bool has_sealed_all = last->binds() && !last->seal.trails;
    unsent_from =
        std::min(unsent_from, has_sealed_all ? frontier_of(*last, context.frontiers) : last->seal.below);
  }
  if (context.format_version >= 6) {
    unsent_from = std::min(unsent_from, first_round_left_to(request.attach.sensors, context.campus));
    if (is_heir && has_claim && request.claim->history == context.roll_call.history())
      start_after_complete_rounds(request.attach.sensors, context);
  }
  // The operator may have retired the backup's lease, not knowing of the lost one. Its rounds have waited.
  if (context.format_version >= 6 && untouched != 0 && context.roll_call.holds_rounds()) {
    request.attach.sensors.for_each([&](SensorId id) {
      const Lease* const last = last_holder_of(id);
      if (last != nullptr && last->binding) unsent_from = std::min(unsent_from, last->seal.below);
    });
  }
  start_after_former_ids(request, continued, context);
  if (context.format_version >= 5) take_from_later_ids(request, context);
  if (has_claim) {
    Bytes last_word = take_last_word(request);
    if (note.empty() || note == Succession::blank_note()) note = std::move(last_word);
  }
  std::vector<Legacy> legacies;
  if (has_claim && context.format_version >= 5) legacies = take_legacies(request, note, context);
  Lease& lease = claim(request, context, continued);
  lease.legacies = std::move(legacies);
  lease.binding = true;
  lease.untouched_since = untouched;
  lease.inheritance = std::move(note);
  lease.succession = std::move(succession);
  lease.history = context.roll_call.history();
  if (old) lease.changed_unix = context.unix_time;
  // New ids start at their edit, and the rounds that a quiet gateway had yet to send must stay open for them.
  const Round sealed_below = seal.trails ? seal.below : frontier_of(lease, context.frontiers);
  // After a restore the gateway's own spool tells which of their cells are empty, in the place of a legacy.
  const bool knows_cells = !lease.legacies.empty() || (untouched != 0 && context.format_version >= 5);
  if (knows_cells && unsent_from < sealed_below)
    seal = {std::max(unsent_from, context.frontiers.final_below()), true, seal.lateness};
  set_seal(lease, seal.trails ? seal : Seal{frontier_of(lease, context.frontiers)});
  return lease;
}

bool Leases::take(const Supplement& supplement, Frontiers& frontiers, const MayFill& may_fill) {
  Lease* lease = find(supplement.token);
  if (lease == nullptr || !lease->binds() || lease->segment != supplement.segment) return false;
  if (supplement.first != lease->supplements) return false;
  const Round closed_below = lease->seal.trails ? lease->seal.below : frontier_of(*lease, frontiers);
  bool is_inside = true;
  for (const Partial& partial : supplement.partials) {
    is_inside &= partial.rounds.first >= closed_below;
    partial.cover->sensors.for_each([&](SensorId id) { is_inside &= may_fill(*lease, id, partial.rounds); });
  }
  if (!is_inside) return false;

  for (const Partial& partial : supplement.partials) frontiers.note_taken(partial.rounds);
  lease->supplements += supplement.reading_count();
  if (const Seal& seal = supplement.seal; seal > lease->seal) {
    // A longer lateness alone does not show that the holder has stored the note.
    if (Seal{seal.below, seal.trails, lease->seal.lateness} > lease->seal) {
      lease->inheritance = {};
      lease->legacies = {};
    }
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

bool Leases::knows_a_gateway() const {
  const auto is_binding = [](const auto& each) { return each.second.binding; };
  return std::ranges::any_of(active_, is_binding) || std::ranges::any_of(ended_, is_binding);
}

Lease& Leases::claim(const AttachSource& request, const Context& context,
                     const std::set<SensorId>& continued) {
  const Attach& attach = request.attach;
  Lease lease{attach.token, 0, request.segment, attach.sensors};
  lease.stints = Stints(request.dating.run);
  Round first_start = ~Round{0};
  holder_.resize(context.campus.sensors.size());
  // A retired sensor's next id may have started already.
  const auto has_strayed = [&](SensorId id) {
    return context.frontiers.frontier(id) > context.credible_until && !continued.contains(id) &&
           !context.campus.sensors[id].retired();
  };
  const std::set<SensorId> superseded = superseded_among(attach.sensors, context.campus);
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
    if (superseded.contains(id)) run.taken.add({0, no_round});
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
  active_.insert(ended_.extract(lease.token));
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
  // Without a trailing seal, all that it has sent is sealed.
  const bool has_sealed_all = lease.binds() && !lease.seal.trails && context.format_version >= 5;
  set_seal(lease, {std::max(lease.seal.below, has_sealed_all ? frontier_of(lease, context.frontiers) : 0)});
  if (lease.state == LeaseState::active) {
    const RoundSet& rounds = context.frontiers.rounds_of(lease.first_starter);
    lease.end_frontier = rounds.end();
    rounds.for_each_gap_in({0, rounds.end()}, [&](RoundRange hole) { lease.late.push_back(hole); });
    context.frontiers.close(lease.sensors);
    ended_.insert(active_.extract(lease.token));
  }
  // Only a goodbye or a retirement speaks for all its sensors. Otherwise each keeps its own grace.
  if (reason == LeaseState::released || lease.binding) {
    lease.sensors.for_each([&](SensorId id) { context.frontiers.set_expected(id, false); });
  }
  lease.state = reason;
  lease.changed_unix = context.unix_time;
  lease.succession = {};
  lease.inheritance = {};
  lease.legacies = {};
}

void Leases::forget_old(const Context& context) {
  std::erase_if(ended_, [&](const auto& item) {
    const Lease& lease = item.second;
    const Micros age = context.unix_time - lease.changed_unix;
    const Micros retention = context.campus.retention;
    return age > min_lease_memory && (lease.state == LeaseState::released ||
                                      lease.state == LeaseState::held || (retention > 0 && age > retention));
  });
  std::erase_if(with_legacies_, [&](const auto& each) { return find(each.second) == nullptr; });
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
    if (format_version >= 4) {
      decode(in, lease.history);
      decode(in, lease.is_outlived);
      decode(in, lease.untouched_since);
      lease.succession.load_since_format_4(in);
    }
    if (format_version >= 5) {
      lease.succession.load_since_format_5(in);
      decode(in, lease.legacies);
      decode(in, lease.left);
      if (!lease.left.sensors.empty()) with_legacies_.emplace(lease.changed_unix, lease.token);
      decode(in, lease.is_end_known);
      const auto flags = in.number<std::uint8_t>(3);
      lease.is_gateways = (flags & 1) != 0;
      if ((flags & 2) != 0) decode(in, lease.stints);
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

}  // namespace grove::old
