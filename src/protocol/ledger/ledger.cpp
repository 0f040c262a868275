#include "protocol/ledger/ledger.h"

#include <algorithm>
#include <ranges>

#include "base/assert.h"
#include "protocol/seats/replaying_host.h"

namespace grove {
namespace {

// Readers index the campus with what a plan holds, and follow its paths.
bool fits(const SetPlan& command, const Campus& campus) {
  const auto are_nodes = [&](const std::vector<NodeId>& nodes, std::size_t count) {
    const auto is_node = [&](NodeId node) { return node == no_node || node < campus.nodes.size(); };
    return nodes.size() == count && std::ranges::all_of(nodes, is_node);
  };
  const auto spans = [&](const Tree& tree) {
    const auto has_no_loop = [&](NodeId node) {
      for (std::size_t hops = 0; node != collector_node && node != no_node; node = tree.parent[node]) {
        if (++hops > tree.parent.size()) return false;
      }
      return true;
    };
    return are_nodes(tree.parent, campus.nodes.size()) && std::ranges::all_of(command.plan.home, has_no_loop);
  };
  return command.link_rates.size() == campus.links.size() &&
         are_nodes(command.plan.home, campus.segments.size()) &&
         std::ranges::all_of(command.plan.trees, spans);
}

bool is_of_real_gateway(const Lease& lease, const Journals& journals) {
  if (!lease.seating) return false;
  const auto entry = journals.all().find(lease.seating->journal);
  return entry == journals.all().end() ||
         std::ranges::count(entry->second.hosts, replaying_host, &journal::HostEntry::name) == 0;
}

// After a restore these can bring back a seat, or make rounds wait for a gateway. No such wait may begin
// before what is complete by then.
bool may_add_wait(const Command& command) {
  return std::holds_alternative<GatewayReport>(command) || std::holds_alternative<SetCampus>(command) ||
         std::holds_alternative<Expire>(command) || std::holds_alternative<AwaitEdit>(command);
}

}  // namespace

void Ledger::enter_term(std::uint64_t term, Micros unix_time) {
  doubted_leap_ = 0;
  if (campus()) seats_.prolong_vacancies(unix_time, seat_view());
  const HistoryId history = history_of(term);
  if (history <= roll_call_.history()) return;
  if (!campus()) {
    roll_call_ = RollCall(history);
    return;
  }
  shown_complete_ = complete_below();
  roll_call_.begin(history, unix_time);
  may_lack_edits_ = true;
  seats_.begin_history(clock_.round_at(unix_time), seat_view());
  if (!journals_.all().empty() || !campus()->gateways.empty() || leases_.knows_binding_lease())
    roll_call_.hold_rounds(present());
}

Ledger::Outcome Ledger::apply(const Command& command, Micros unix_time) {
  if (!campus() && !std::holds_alternative<SetCampus>(command)) return false;
  if (campus() && roll_call_.history() != 0 && may_add_wait(command)) shown_complete_ = complete_below();
  return std::visit([&](const auto& content) { return Outcome(run(content, unix_time)); }, command);
}

void Ledger::finish_entry(bool opened_chapter, Micros unix_time) {
  if (!campus()) return;
  // Rounds from before the log began are an import's.
  if (std::exchange(has_advanced_, false) && present() > clock_.round_at(founded_unix_))
    pace_.observe(present(), clock_, unix_time);
  roll_call_.advance(unix_time);
  seats_.expire(unix_time);
  frontiers_.finalize(
      present_.limit(closed_below_all(unix_time), frontiers_, strays_, outlook(unix_time - doubted_leap_)));
  if (!opened_chapter) return;
  leases_.forget_old(context(unix_time));
  strays_.forget_below(final_below());
  seats_.forget_below(final_below());
}

bool Ledger::has_overdue_finality(Micros unix_time, Micros doubted_leap) const {
  Present next = present_;
  const Round limit =
      next.limit(closed_below_all(unix_time), frontiers_, strays_, outlook(unix_time - doubted_leap));
  return roll_call_.is_due(unix_time) || limit > final_below() ||
         std::min(next.round(), highest()) > present();
}

Round Ledger::closed_below_all(Micros unix_time) const {
  if (roll_call_.holds_rounds()) return final_below();
  return std::min({spoken_below(), leases_.lowest_trailing_seal(),
                   seats_.first_open_round(final_below(), unix_time), gaps_.first_round()});
}

Present::Outlook Ledger::outlook(Micros unix_time) const {
  const Round slack = static_cast<Round>(std::min(campus()->grace, max_credible_lead) / clock_.period) + 1;
  const std::size_t in_service = campus()->sensors.size() - retired_.size();
  const auto timely_end = goes_by_clock() ? std::optional(timely_below(unix_time)) : std::nullopt;
  return {clock_.round_at(unix_time),
          slack,
          timely_end,
          in_service / 2 + 1,
          retired_,
          pace_.dated(),
          replays_.end()};
}

bool Ledger::has_series_of(const Partial& partial) const {
  return fitting_covers_.fits(partial.cover, campus());
}

bool Ledger::offer(const Partial& partial, Micros unix_time) {
  GROVE_ASSERT(campus() != nullptr);
  const auto is_too_late = [&](const Partial& wave) { return has_reading_before(wave, final_below()); };
  if (!has_series_of(partial) || std::ranges::any_of(partial.waves, is_too_late) || !frontiers_.take(partial))
    return false;
  note_taken(partial, unix_time);
  for (const Partial& wave : partial.waves) note_taken(wave, unix_time);
  return true;
}

void Ledger::note_taken(const Partial& partial, Micros unix_time) {
  note_taken(partial.cover->sensors, partial.rounds, unix_time);
  // Looking for a reading costs time, and matters only at the front.
  if (last_readings_.may_change_in(partial.rounds) && partial.rounds.end > replays_.end() &&
      !goes_by_clock()) {
    const RoundSet filled = rounds_with_readings(partial);
    for (const RoundRange rounds : filled.ranges()) last_readings_.note(rounds);
  }
  if (partial.rounds.end > present()) {
    const RoundSet filled = rounds_with_readings(partial);
    for (const RoundRange rounds : filled.ranges()) note_readings(rounds);
  } else if (partial.rounds.end > readings_end_ && has_reading(partial)) {
    note_readings(partial.rounds);
  }
}

// A gateway goes by the clock, so it is in no replay, and its rounds vouch for no leap.
bool Ledger::doubt_leap_of_gateways(const SensorSet& sensors, Round to, const Present::Outlook& settled) {
  if (seats_.accounts().empty() || to <= settled.clock_round + max_credible_lead / clock_.period + 2)
    return false;
  SensorSet seated;
  // Neighbouring leases are mostly of one gateway.
  std::optional<JournalId> journal;
  bool is_real = false;
  leases_.for_each_holding(sensors, [&](SensorRange run, const Lease* lease) {
    if (lease == nullptr || !lease->seating) return;
    if (std::exchange(journal, lease->seating->journal) != lease->seating->journal)
      is_real = is_of_real_gateway(*lease, journals_);
    if (is_real) seated.append(run);
  });
  strays_.doubt_leap(seated, to);
  return !seated.empty();
}

void Ledger::note_taken(const SensorSet& sensors, RoundRange rounds, Micros unix_time) {
  if (rounds.end > clock_.round_at(founded_unix_)) pace_.note_round_since_founding();
  replays_.on_taken(sensors, rounds);
  const Present::Outlook settled = outlook(unix_time - doubted_leap_);
  has_advanced_ |= rounds.end > present_.round();
  if (rounds.end > present_.round() && !doubt_leap_of_gateways(sensors, rounds.end, settled))
    present_.on_taken(rounds, settled);
}

void Ledger::note_readings(RoundRange rounds) {
  readings_end_ = std::max(readings_end_, rounds.end);
  if (rounds.end > present()) strays_.note(rounds, present());
}

Round Ledger::closed_below(SensorId sensor) const {
  const Lease* binder = leases_.binder_of(sensor);
  if (binder != nullptr && binder->seal.trails) return closed_below(*binder);
  return binder == nullptr && campus()->sensors[sensor].retired() ? no_round
                                                                  : std::max(frontier(sensor), final_below());
}

Cohorts::Rules Ledger::cohort_rules() const {
  return {frontiers_,
          leases_.table(),
          *campus(),
          campus_.prepared->ends_of_alike_sensors,
          [this](const Cohort& cohort) { return standing_of(cohort); },
          [this](SensorId sensor) { return first_round_of(sensor); }};
}

Cohorts::Standing Ledger::standing_of(const Cohort& cohort) const {
  const Lease* const holder = cohort.place.is_leased() ? last_holder_of(cohort) : nullptr;
  const bool reports = holder != nullptr || !cohort.is_retired;
  return {holder != nullptr && holder->binding ? closed_below(*holder)
          : reports                            ? frontier(cohort)
                                               : no_round,
          published_below(cohort.sensors.first, last_holder_of(cohort), frontier(cohort))};
}

Round Ledger::first_round_of(SensorId sensor) const {
  // Any earlier seats have their own waits.
  const Round start = frontiers_.start_of(sensor);
  const Round added = service_of(campus()->sensors[sensor], effective_rounds_).first;
  if (start >= added) return leased(sensor) ? start : added;
  // Until the edit a sender's rows count in the former id's series. A seat's count in its own.
  const Lease* const binder = leased(sensor) ? leases_.binder_of(sensor) : nullptr;
  const bool is_seated = binder != nullptr && binder->seating;
  if (!is_seated && leases_.predecessor_of(sensor, *campus(), *namesakes_)) return added;
  return leased(sensor) || stand_ins_.stands_in(sensor, start) ? start : added;
}

std::vector<Round> Ledger::complete_below() const {
  std::vector<Round> rounds = cohorts_.closed_by_series(cohort_rules());
  await_former_rounds(rounds);
  const std::vector<Round>& of_seats = seats_.complete_below(*campus());
  const std::vector<bool> awaited = awaited_series();
  const Round editable = first_editable_round();
  for (SeriesId series = 0; series < rounds.size(); ++series) {
    const Round before = series < shown_complete_.size() ? shown_complete_[series] : 0;
    const Round closed = std::min({rounds[series], of_seats[series], awaited[series] ? before : no_round});
    rounds[series] = std::min(std::max(closed, final_below()), editable);
  }
  return rounds;
}

Round Ledger::first_editable_round() const {
  const Round latest = std::min(present(), roll_call_.held_present());
  const Round round =
      std::max({final_below(), editable_from_, effective_rounds_.empty() ? 0 : effective_rounds_.back()});
  return round >= latest ? latest : std::clamp(cohorts_.published_below(cohort_rules()), round, latest);
}

Round Ledger::published_below(SensorId sensor, const Lease* last_holder, Round its_frontier) const {
  if (last_holder == nullptr) return its_frontier;
  const Round closed = closed_below(*last_holder);
  // Where a seat starts is no seal, and may lie past an early reading.
  const Seat* const seat = last_holder->seating ? last_holder->seating->seats.find(sensor) : nullptr;
  if (seat != nullptr && closed <= seat->rounds.first) return 0;
  return last_holder->binds() ? std::min(closed, its_frontier) : its_frontier;
}

void Ledger::keep_editable_round(const SensorSet& changing) {
  if (changing.end_id() > frontiers_.size()) return keep_editable_round();
  const Round latest = std::min(present(), roll_call_.held_present());
  Round round = editable_from_;
  changing.for_each([&](SensorId sensor) {
    namesakes_->for_all(sensor, [&](SensorId id) {
      if (round < latest && frontier(id) > round)
        round = std::max(round, published_below(id, leases_.last_holder_of(id), frontier(id)));
    });
  });
  editable_from_ = std::min(round, latest);
}

Round Ledger::shared_present(Micros unix_time) const {
  if (!campus()) return 0;
  const Round timely = timely_below(unix_time);
  if (present() <= timely || final_below() > timely) return present();
  const auto is_seated = [](const auto& each) { return each.second.seating.has_value(); };
  if (seats_.knows_gateway() && std::ranges::any_of(leases_.active(), is_seated)) return timely;
  std::size_t on_time = 0;
  for_each_cohort([&](const Cohort& cohort) {
    if (frontier(cohort) <= timely && frontier(cohort) >= final_below() && cohort.was_ever_leased() &&
        !cohort.is_retired)
      on_time += cohort.size();
  });
  return on_time == 0 ? present()
                      : std::clamp(frontiers_.reached_by(on_time + 1, retired_), timely, present());
}

Leases::Context Ledger::context(Micros unix_time) {
  // Rounds before the present may have been published as complete.
  const Round credible_until =
      std::max(present_.credible_until(outlook(unix_time - doubted_leap_)), present());
  return {
      *campus(),      *namesakes_, frontiers_,        strays_,        unix_time, clock_.round_at(unix_time),
      credible_until, present(),   effective_rounds_, goes_by_clock()};
}

SensorId Ledger::counting_id(SensorId sensor, Round round) const {
  std::optional<SensorId> stand_in;
  SensorId in_service = sensor;
  namesakes_->for_all(sensor, [&](SensorId id) {
    const RoundRange service = service_of(campus()->sensors[id], effective_rounds_);
    if (service.first <= round && round < service.end) in_service = id;
    if (stand_ins_.stands_in(id, round)) stand_in = id;
  });
  return stand_in.value_or(in_service);
}

bool Ledger::run(const Supplement& supplement, Micros unix_time) {
  const auto is_in_range = [&](const Repeat& repeat) {
    if (repeat.sensor >= frontiers_.size()) return false;
    const auto fits = [&](SensorId id) { return repeat.value() <= campus()->metric_of(id).steps; };
    bool any_fits = repeat.steps == no_reading || fits(repeat.sensor);
    // It has the scale of the id that the repeat was given under.
    if (repeat.is_withdrawal())
      namesakes_->for_each(repeat.sensor, [&](SensorId id) { any_fits |= fits(id); });
    return any_fits;
  };
  const Lease* const lease = leases().find(supplement.token);
  if (lease == nullptr) return false;
  const Round repeated_from = std::max(lease->repeated_below, closed_below(*lease));
  if (!std::ranges::all_of(supplement.partials, std::bind_front(&Ledger::has_series_of, this)) ||
      !std::ranges::all_of(supplement.repeats, is_in_range) || !leases_.take(supplement, frontiers_))
    return false;
  if (lease->seating) seats_.follow_seal(*lease, seat_view());
  for (const Repeat& repeat : supplement.repeats) seats_.note_repeat(repeat.sensor);
  for (const Partial& partial : supplement.partials) note_taken(partial, unix_time);
  if (repeated_from < lease->repeated_below) {
    note_taken(lease->sensors, {repeated_from, lease->repeated_below}, unix_time);
    note_readings({repeated_from, lease->repeated_below});
  }
  return true;
}

// Only before the first lease or offer: from then on some source counts rounds by the clock as it is.
void Ledger::make_room_for(const Dating& dating) {
  const Micros first = dating.history_first;
  if (campus()->origin || first <= 0 || std::max(first, dating.history_last) >= clock_.origin_unix) return;
  if (std::ranges::any_of(seats_.accounts(), [](const auto& each) { return each.second.holds_rounds(); }))
    return;
  for (SensorId id = 0; id < frontiers_.size(); ++id) {
    if (leases_.was_ever_leased(id)) return;
  }
  clock_.origin_unix = first - first % clock_.period;
}

Grant Ledger::run(const AttachSource& request, Micros unix_time) {
  const Attach& attach = request.attach;
  make_room_for(request.dating);
  const Lease* before = leases().find(attach.token);
  if (request.binding) keep_editable_round(attach.sensors);
  if (request.pass || (before != nullptr && before->seating)) {
    if (!may_deliver(request)) return dated({LeaseState::held}, request.segment, unix_time);
    Grant grant = seats_.attach(attach, seat_context(unix_time));
    if (const Lease* const lease = leases().find(attach.token);
        lease != nullptr && lease->seating && lease->has_track())
      replays_.hear(lease->sensors, !is_of_real_gateway(*lease, journals_), frontiers_);
    doubt_leap_of_gateways(attach.sensors, grant.frontier, outlook(unix_time - doubted_leap_));
    return dated(std::move(grant), request.segment, unix_time);
  }
  const bool is_new = before == nullptr;
  const bool was_active = !is_new && before->state == LeaseState::active;
  const bool skips = is_new || attach.offered.first > frontier(before->first_starter);
  const bool is_seated = is_new && seats_.has_any(attach.sensors, present(), seat_view());
  if (is_new && !is_seated && !seats_.accounts().empty() && attach.sensors.end_id() <= frontiers_.size()) {
    attach.sensors.for_each([&](SensorId id) {
      if (!leased(id)) frontiers_.postpone(id, seats_.free_from(id, seat_view()));
    });
  }
  Grant grant = leases_.attach(request, is_seated, context(unix_time));
  stand_ins_.follow_leases(stand_in_context());
  if (!grant.runs.empty() && (was_active || grant.state == LeaseState::active)) {
    seats_.hear_sender(attach.sensors, seat_view());
    pace_.hear(attach.sensors, request.dating.is_dated());
    replays_.hear(attach.sensors, request.dating.is_replay, frontiers_);
    if (!is_new && highest() > clock_.round_at(founded_unix_)) pace_.note_round_since_founding();
    if (is_new || !request.dating.doubts_leap) strays_.forget_leaps(attach.sensors);
    if (request.dating.doubts_leap && skips &&
        attach.offered.first > present_.credible_until(outlook(unix_time - doubted_leap_)))
      strays_.doubt_leap(attach.sensors, attach.offered.first);
  }
  return dated(std::move(grant), request.segment, unix_time);
}

Grant Ledger::dated(Grant grant, SegmentId segment, Micros unix_time) const {
  grant.clock = clock_;
  grant.history_end = history_end();
  grant.goes_by_clock = goes_by_clock();
  // Sources measure their horizon from it, and that must reach the clocks, which may be right.
  const Round clock_round = clock_.round_at(unix_time);
  const Round least = clock_round - std::min(clock_round, horizon_rounds / 2);
  grant.present_round = std::max({clock_.round_at(unix_time - doubted_leap_), least, present()});
  if (segment < plan().home.size()) {
    const std::vector<NodeId>& relays = campus()->segments[segment].relays;
    const auto home = std::ranges::find(relays, plan().home[segment]);
    if (home != relays.end()) grant.home = static_cast<std::uint32_t>(home - relays.begin());
  }
  return grant;
}

bool Ledger::run(const Expire& command, Micros unix_time) {
  if (command.sensors.end_id() > frontiers_.size()) return false;
  if (command.by_operator) retire_gateways(command, unix_time);
  if (command.only_unheard) return true;
  command.sensors.for_each([&](SensorId sensor) {
    const Lease* const binder = leases_.binder_of(sensor);
    const bool is_bound = binder != nullptr;
    if (is_bound && (!command.by_operator || binder->seating)) return;
    if (command.only_journals && leased(sensor)) return;
    if (leased(sensor))
      leases_.end_holder_of(sensor, is_bound ? LeaseState::retired : LeaseState::lapsed, context(unix_time));
    frontiers_.set_expected(sensor, false);
  });
  stand_ins_.follow_leases(stand_in_context());
  return true;
}

bool Ledger::run(const Excuse& command, Micros /*unix_time*/) {
  if (command.sensors.end_id() > frontiers_.size()) return false;
  command.sensors.for_each([&](SensorId sensor) {
    if (!leased(sensor)) frontiers_.postpone(sensor, std::min(command.below, present()));
  });
  return true;
}

bool Ledger::run(const SetCampus& edit, Micros unix_time) {
  const SetCampus command = edit.with_preparation();
  const Campus& next = *command.campus;
  if (!campus()) {
    // By default whole periods since 1970, so that rounds of a minute or an hour start on the minute or hour.
    clock_ = {next.origin.value_or(unix_time - unix_time % next.round_period), next.round_period};
    founded_unix_ = unix_time;
  } else if (next.version != campus()->version + 1 || next.sensors.size() < frontiers_.size()) {
    return false;
  }
  // It may begin the wait of a restore anew.
  if (campus() && command.lost_ids_end != 0) shown_complete_ = complete_below();
  stop_awaiting_edit(unix_time);
  const EditRounds rounds = rounds_of(command, unix_time);
  adopt(command);
  effective_rounds_.resize(next.version, rounds.effective);
  // A floor is often added long before its gateway runs, and no result should wait for that. But its history
  // may be among the files of an import.
  const auto first_new_id = static_cast<SensorId>(frontiers_.size());
  frontiers_.grow(
      next.sensors.size(), rounds.effective,
      /*expected=*/first_new_id == 0 || (is_before_live_rounds() && rounds.effective < history_end()));
  SensorSet ended;
  retired_.for_each([&](SensorId id) {
    // Under a binding lease it counts until the holder has heard of the edit and said goodbye.
    if (leases_.binder_of(id) == nullptr) ended.append(id);
  });
  ended.for_each([&](SensorId id) { leases_.end_holder_of(id, LeaseState::retired, context(unix_time)); });
  for (SensorId id = first_new_id; first_new_id > 0 && id < next.sensors.size(); ++id)
    start_new_id(id, rounds);
  ended.for_each([&](SensorId id) { frontiers_.set_expected(id, false); });
  stand_ins_.follow_leases(stand_in_context());
  retired_.for_each([&](SensorId id) {
    const Lease* const last = leases_.last_holder_of(id);
    if (next.sensors[id].retired_in == next.version && !(last != nullptr && last->seating && last->binds()))
      stand_ins_.follow_retired(id, effective_rounds_.back(), stand_in_context());
  });
  // Undone edits come back one by one, and a later one may bring a gateway's segment.
  command.lost_round ? seats_.await_later_edits(seat_context(unix_time))
                     : seats_.stop_awaiting_removed(seat_view());
  seats_.follow_edit(command.prepared->edited, seat_context(unix_time));
  if (command.lost_ids_end != 0) seats_.note_lost_campus(command.lost_ids_end, seat_view());
  plan_ = {};
  return true;
}

void Ledger::adopt(const SetCampus& command) {
  campus_ = command;
  namesakes_ = command.prepared->namesakes;
  retired_ = command.prepared->retired;
  cohorts_ = {};
}

bool Ledger::run(const SetPlan& command, Micros /*unix_time*/) {
  if (!fits(command, *campus())) return false;
  plan_ = command;
  return true;
}

bool Ledger::run(const DoubtClock& command, Micros /*unix_time*/) {
  doubted_leap_ = command.leap;
  return true;
}

bool Ledger::run(const AwaitEdit& command, Micros /*unix_time*/) {
  if (!may_lack_edits_ || !roll_call_.is_open() || command.known_version <= campus()->version) return false;
  roll_call_.await_edit(present());
  return true;
}

void Ledger::stop_awaiting_edit(Micros unix_time) {
  may_lack_edits_ = false;
  roll_call_.stop_awaiting_edit(unix_time);
}

void Ledger::save(ByteWriter& out) const {
  encode(out, campus() != nullptr);
  if (!campus()) return;
  encode(out, campus_);
  encode(out, effective_rounds_);
  encode(out, clock_);
  frontiers_.save(out);
  leases_.save(out);
  encode_all(out, plan_, present_, readings_end_, strays_, roll_call_, founded_unix_, may_lack_edits_,
             journals_, editable_from_, shown_complete_);
  stand_ins_.save(out);
  seats_.save(out);
  encode(out, gaps_);
  encode_all(out, pace_, survivors_, replays_, last_readings_);
}

void Ledger::load(ByteReader& in) {
  *this = {};
  if (!decoded<bool>(in)) return;
  adopt(decoded<SetCampus>(in));
  decode(in, effective_rounds_);
  decode(in, clock_);
  frontiers_.load(in, campus()->sensors.size());
  leases_.load(in, frontiers_);
  decode_all(in, plan_, present_, readings_end_, strays_, roll_call_, founded_unix_, may_lack_edits_,
             journals_, editable_from_, shown_complete_);
  stand_ins_.load(in, frontiers_.size());
  const auto& leaps = strays_.doubted_leaps();
  require_format(clock_.period > 0 && frontiers_.size() == campus()->sensors.size() &&
                     (leaps.empty() || leaps.rbegin()->first < frontiers_.size()) &&
                     effective_rounds_.size() == campus()->version &&
                     (plan().home.empty() || fits(plan_, *campus())),
                 "a checkpoint does not match its campus");
  seats_.load(in, seat_view());
  decode(in, gaps_);
  decode_all(in, pace_, survivors_, replays_, last_readings_);
  const auto has_account = [&](SeatBook::Key key) { return seats_.accounts().contains(key); };
  require_format(pace_.dated().end() <= frontiers_.size() && replays_.fits(frontiers_.size()) &&
                     std::ranges::all_of(seats_.awaited(), has_account),
                 "a checkpoint names a sensor or an account that it lacks");
  std::set<JournalId> with_accounts;
  for (const auto& [key, account] : seats_.accounts()) {
    if (account.holds_rounds() || journals_.all().contains(key.journal)) with_accounts.insert(key.journal);
  }
  require_format(std::ranges::equal(with_accounts, journals_.all() | std::views::keys),
                 "a checkpoint's seats do not match its journals");
}

}  // namespace grove
