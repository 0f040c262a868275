#include "upgrade/old_log/ledger.h"

#include <algorithm>
#include <cstdlib>

#include "base/assert.h"

namespace grove::old {
namespace {

// How long a moved sensor's open rounds wait between its old lease and its new one, which may never come.
constexpr Micros move_patience = 10 * second;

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

}  // namespace

void Ledger::begin_entry(std::uint64_t format_version) {
  format_version_ = format_version;
  // Replicas have checkpoints of different ages, so they may use only what an old checkpoint holds.
  if (format_version >= 3 && !notes_strays_) strays_.doubt({present(), readings_end_});
  notes_strays_ = format_version >= 3;
}

void Ledger::enter_term(std::uint64_t term, Micros unix_time) {
  doubted_leap_ = 0;
  const HistoryId history = history_of(term);
  if (history <= roll_call_.history()) return;
  if (!campus()) {
    roll_call_ = RollCall(history);
    return;
  }
  roll_call_.begin(history, unix_time);
  restored_readings_end_ = readings_end_;
  may_lack_edits_ = format_version_ >= 5;
  if (leases_.knows_a_gateway()) roll_call_.hold_rounds(present());
}

void Ledger::apply(const LogEntry& entry, const std::function<void(const Command&)>& taken) {
  begin_entry(entry.format_version);
  enter_term(entry.term, entry.unix_time);
  for (const Command& command : entry.commands) {
    if (!campus() && !std::holds_alternative<SetCampus>(command)) continue;
    if (std::visit([&](const auto& content) { return run(content, entry.unix_time); }, command))
      taken(command);
  }
  finish_entry(entry.opens_chapter, entry.unix_time);
  last_entry_unix_ = entry.unix_time;
}

void Ledger::conclude(const std::function<RoundSet(RoundRange)>& occupied) {
  begin_entry(entry_format_version);
  if (!strays_.doubted().empty()) strays_.dispel_doubt(occupied(strays_.doubted()));
  leases_.end_successions(context(last_entry_unix_));
  stand_ins_.follow_leases(stand_in_context());
}

void Ledger::finish_entry(bool opened_chapter, Micros unix_time) {
  if (!campus()) return;
  const bool was_open = roll_call_.is_open();
  roll_call_.advance(unix_time);
  if (was_open && !roll_call_.is_open()) {
    leases_.end_roll_call(context(unix_time));
    stand_ins_.follow_leases(stand_in_context());
  }
  if (format_version_ < 5) unnamed_repeats_end_ = readings_end_;
  if (format_version_ == 1) present_.trust(std::max(highest(), spoken_below()));
  std::erase_if(moves_, [&](const FormerId& ids) { return leases_.was_ever_leased(ids.sensor); });
  moves_open_from_ = first_round_of_moves(unix_time);
  frontiers_.finalize(
      present_.limit(closed_below_all(), frontiers_, strays_, outlook(unix_time - doubted_leap_)));
  if (!opened_chapter) return;
  leases_.forget_old(context(unix_time));
  strays_.forget_below(final_below());
  std::erase_if(closed_before_lease_, [&](const auto& each) { return each.second <= final_below(); });
}

Round Ledger::closed_below_all() const {
  return roll_call_.holds_rounds() ? final_below() : std::min(sealed_below_all(), repeats_.first_round());
}

Round Ledger::sealed_below_all() const {
  return std::min({spoken_below(), leases_.lowest_trailing_seal(), moves_open_from_});
}

Round Ledger::first_round_of_moves(Micros unix_time) const {
  Round first = no_round;
  for (const auto& [sensor, former] : moves_) {
    const Lease* const last = leases_.last_holder_of(former);
    if (last != nullptr && last->left.sensors.contains(former) && !leases_.was_ever_leased(sensor) &&
        std::abs(unix_time - last->changed_unix) < move_patience)
      first = std::min(first, last->seal.below);
  }
  if (format_version_ < 6) return first;
  for (const Lease* const last : leases_.with_legacies_around(unix_time, move_patience)) {
    last->left.sensors.for_each([&](SensorId id) {
      if (last->seal.below < first && has_left_behind(*last, id)) first = last->seal.below;
    });
  }
  return first;
}

// The sensor has had no lease since this one. A successor has taken only others, or an edit has given it an
// id that no standby had asked for.
bool Ledger::has_left_behind(const Lease& lease, SensorId sensor) const {
  if (!lease.is_gateways || leases_.last_holder_of(sensor) != &lease) return false;
  bool awaits_lease = !campus()->sensors[sensor].retired();
  namesakes_->for_each(sensor, [&](SensorId id) {
    awaits_lease |= !campus()->sensors[id].retired() && !leases_.was_ever_leased(id);
  });
  return awaits_lease;
}

Present::Outlook Ledger::outlook(Micros unix_time) const {
  const Micros lead = format_version_ >= 4 ? std::min(campus()->grace, max_credible_lead) : campus()->grace;
  const Round slack = format_version_ == 1 ? no_round : static_cast<Round>(lead / clock_.period) + 1;
  static const SensorSet nobody;
  const std::size_t in_service = campus()->sensors.size() - retired_.size();
  return {clock_.round_at(unix_time), slack, in_service / 2 + 1, format_version_ >= 4 ? retired_ : nobody};
}

bool Ledger::has_series_of(const Partial& partial) const {
  const Campus& current = *campus();
  return std::ranges::all_of(partial.cover->series, [&](const CoverSeries& part) {
    return part.series < current.series.size() &&
           flagged_steps(part) == flagged_steps(current.metrics[current.series[part.series].metric]);
  });
}

bool Ledger::run(const Partial& partial, Micros unix_time) {
  GROVE_ASSERT(campus() != nullptr);
  const auto is_too_late = [&](const Partial& wave) { return has_reading_before(wave, final_below()); };
  if (!has_series_of(partial) || std::ranges::any_of(partial.waves, is_too_late) ||
      !frontiers_.take(partial, format_version_ == 1))
    return false;
  note_taken(partial, unix_time);
  for (const Partial& wave : partial.waves) note_taken(wave, unix_time);
  return true;
}

void Ledger::note_taken(const Partial& partial, Micros unix_time) {
  present_.on_taken(partial.rounds, outlook(unix_time - doubted_leap_));
  if (partial.rounds.end > readings_end_ && has_reading(partial)) readings_end_ = partial.rounds.end;
  if (notes_strays_ && partial.rounds.end > present() && has_reading(partial))
    strays_.note(partial.rounds, present());
}

Round Ledger::closed_below(const Lease& lease) const {
  return std::min(frontier(lease.first_starter), lease.seal.trails ? lease.seal.below : no_round);
}

Round Ledger::closed_to_heirs_below(SensorId sensor) const {
  const auto open_in = [&](SensorId id) {
    const Lease* const lease = leases_.last_holder_of(id);
    if (lease == nullptr || !lease->binding) return no_round;
    return lease->binds()                     ? closed_below(*lease)
           : lease->left.sensors.contains(id) ? lease->seal.below
                                              : no_round;
  };
  const Sensor& own = campus()->sensors[sensor];
  const Round end = amendable_end(sensor);
  if (end <= final_below() || leased(sensor)) return no_round;
  Round open = no_round;
  Round sealed_since = 0;  // By the ids so far, whose seals bind the later ones. They come in order.
  bool goes_on = !own.retired();
  bool was_claimed = leases_.was_ever_leased(sensor);
  namesakes_->for_each(sensor, [&](SensorId id) {
    if (id < sensor) return;
    goes_on |= campus()->sensors[id].added_in == own.retired_in;
    was_claimed |= leases_.was_ever_leased(id);
    open = std::min(open, std::max(open_in(id), sealed_since));
    if (const Lease* const last = leases_.last_holder_of(id);
        last != nullptr && last->binding && !last->binds())
      sealed_since = std::max(sealed_since, last->seal.below);
  });
  open = std::min(open, open_in(sensor));
  // A gateway may have parked readings of an id that it never got, for whichever it gets. An heir may even
  // get one that has been removed.
  if (!was_claimed && own.retired()) {
    open = service_of(own, effective_rounds_).first;
    goes_on = true;
  }
  if (const Lease* const last = leases_.last_holder_of(sensor); last != nullptr && last->binding)
    open = std::max(open, last->seal.below);
  return goes_on && open < end ? open : no_round;
}

Round Ledger::closed_to_late_readings_below(SensorId sensor) const {
  const Lease* const binder = leases_.binder_of(sensor);
  // A seal that does not trail yet may begin to, from where the lease stands.
  const Round open = binder != nullptr ? closed_below(*binder) : closed_to_heirs_below(sensor);
  return std::max(open, closed_before_lease(sensor));
}

Round Ledger::closed_before_lease(SensorId sensor) const {
  const auto found = closed_before_lease_.find(sensor);
  return found == closed_before_lease_.end() ? 0 : found->second;
}

std::map<SensorId, Round> Ledger::completeness_of(const SensorSet& sensors) const {
  std::map<SensorId, Round> rounds;
  if (sensors.empty() || sensors.end_id() > frontiers_.size()) return rounds;
  const Round published = format_version_ >= 6 ? first_editable_round() : present();
  const auto note = [&](SensorId id) {
    const bool reports = leased(id) || !campus()->sensors[id].retired();
    rounds[id] = std::min({reports ? frontier(id) : no_round, closed_to_late_readings_below(id), published});
  };
  sensors.for_each([&](SensorId sensor) {
    note(sensor);
    namesakes_->for_each(sensor, [&](SensorId id) {
      if (id < sensor) note(id);
    });
  });
  return rounds;
}

void Ledger::keep_complete(const std::map<SensorId, Round>& before, const Lease& lease) {
  // After a restore a gateway brings readings and notes that the log has not foreseen.
  const bool may_reopen = roll_call_.is_open() || lease.untouched_since != 0;
  for (auto [id, round] : before) {
    if (lease.sensors.contains(id)) round = std::min(round, frontier(id));
    closed_before_lease_.erase(id);
    if (!may_reopen && round > std::max(closed_below(lease), final_below())) closed_before_lease_[id] = round;
  }
}

Round Ledger::first_editable_round() const {
  const Round latest = std::min(present(), roll_call_.held_present());
  Round round = std::max(final_below(), effective_rounds_.empty() ? 0 : effective_rounds_.back());
  for (SensorId id = 0; id < frontiers_.size() && round < latest; ++id) {
    if (frontier(id) <= round) continue;
    const Lease* const last = leases_.last_holder_of(id);
    Round open = no_round;
    if (last != nullptr && last->binds()) {
      open = closed_below(*last);
    } else if (last != nullptr && last->binding &&
               (retired_.contains(id) || last->left.sensors.contains(id))) {
      open = last->seal.below;
    }
    round = std::max(round, std::min(std::max(open, closed_before_lease(id)), frontier(id)));
  }
  return std::min(round, latest);
}

// A gateway that leaves sends its early readings at once, which takes the present ahead of the clock.
Round Ledger::first_round_of_new_sensors(Micros unix_time) const {
  const Round latest = std::min(present(), roll_call_.held_present());
  if (format_version_ < 5) return latest;
  return std::clamp(clock_.round_at(unix_time) + 1, first_editable_round(), latest);
}

Leases::Context Ledger::context(Micros unix_time) {
  // Rounds before the present may have been published as complete.
  return {*campus(),
          frontiers_,
          strays_,
          roll_call_,
          unix_time,
          clock_.round_at(unix_time),
          format_version_,
          notes_strays_ ? std::max(present_.credible_until(outlook(unix_time - doubted_leap_)), present())
                        : no_round,
          present()};
}

bool Ledger::may_fill(const Lease& lease, SensorId sensor, RoundRange rounds) const {
  if (lease.sensors.contains(sensor)) return true;
  if (format_version_ < 5 || sensor >= frontiers_.size()) return false;
  bool is_former = false;
  namesakes_->for_each(sensor, [&](SensorId id) { is_former |= id > sensor && lease.sensors.contains(id); });
  return is_former && rounds.end <= amendable_end(sensor);
}

Round Ledger::amendable_end(SensorId sensor) const {
  return std::max(service_of(campus()->sensors[sensor], effective_rounds_).end, repeats_end(sensor));
}

Round Ledger::repeats_end(SensorId former) const {
  const Sensor& sensor = campus()->sensors[former];
  return sensor.retired() && sensor.hold > 0 && leases_.was_ever_leased(former)
             ? leases_.spoken_end(former, frontiers_)
             : 0;
}

bool Ledger::may_name_repeats(const Supplement& supplement) const {
  const Lease* const lease = leases_.find(supplement.token);
  const auto is_own = [&](const RepeatCells& cells) {
    bool fits = true;
    cells.sensors.for_each([&](SensorId id) {
      fits &= lease != nullptr && may_fill(*lease, id, cells.rounds) && campus()->metric_of(id).has_extremes;
    });
    return fits && cells.rounds.first >= final_below() &&
           std::ranges::all_of(cells.new_values, [&](const RepeatCells::Value& value) {
             return cells.sensors.contains(value.sensor) &&
                    value.steps <= campus()->metric_of(value.sensor).steps;
           });
  };
  return std::ranges::all_of(supplement.provisional_repeats, is_own) &&
         std::ranges::all_of(supplement.withdrawn_repeats, is_own);
}

bool Ledger::run(const Supplement& supplement, Micros unix_time) {
  // Repeats that may be withdrawn have no extremes, whatever their metric.
  const auto is_known = [&](const Partial& partial) {
    return std::ranges::all_of(partial.cover->series, [&](const CoverSeries& part) {
      if (part.series >= campus()->series.size()) return false;
      const Metric& metric = campus()->metrics[campus()->series[part.series].metric];
      return part.steps == metric.steps && (metric.has_extremes || !part.has_extremes);
    });
  };
  if (!std::ranges::all_of(supplement.partials, is_known)) return false;
  const bool is_confirmation = supplement.token == 0 && format_version_ >= 5;
  if (is_confirmation ? !repeats_.has_all_of(supplement)
                      : !may_name_repeats(supplement) ||
                            !leases_.take(supplement, frontiers_, std::bind_front(&Ledger::may_fill, this)))
    return false;
  repeats_.follow(supplement);
  if (format_version_ >= 5 && !is_confirmation) note_stand_ins(supplement);
  for (const Partial& partial : supplement.partials) note_taken(partial, unix_time);
  return true;
}

void Ledger::note_stand_ins(const Supplement& supplement) {
  if (retired_.empty()) return;
  for (const Partial& partial : supplement.added()) {
    partial.cover->sensors.for_each([&](SensorId id) {
      if (!namesakes_->has_any(id)) return;
      stand_ins_.follow_readings(id, partial.rounds, service_of(campus()->sensors[id], effective_rounds_),
                                 *namesakes_);
    });
  }
}

void Ledger::note_stand_ins(const SensorSet& newly_leased) {
  newly_leased.for_each([&](SensorId id) {
    const Sensor& sensor = campus()->sensors[id];
    if (!sensor.retired()) return;
    stand_ins_.follow_retired(id, std::max(service_of(sensor, effective_rounds_).end, frontier(id)),
                              stand_in_context());
  });
}

// Only before the first lease: from then on some source counts rounds by the clock as it is.
void Ledger::make_room_for(const Dating& dating) {
  const Micros first = dating.history_first;
  if (campus()->origin || first <= 0 || std::max(first, dating.history_last) >= clock_.origin_unix) return;
  for (SensorId id = 0; id < frontiers_.size(); ++id) {
    if (leases_.was_ever_leased(id)) return;
  }
  clock_.origin_unix = first - first % clock_.period;
}

bool Ledger::run(const AttachSource& request, Micros unix_time) {
  if (request.claim && format_version_ >= 5) roll_call_.note_holder(*request.claim);
  if (request.claim) roll_call_.hear(*request.claim, frontiers_.size(), present(), unix_time);
  const Attach& attach = request.attach;
  make_room_for(request.dating);
  const Lease* before = leases().find(attach.token);
  const bool is_new = before == nullptr;
  const bool was_active = !is_new && before->state == LeaseState::active;
  const bool skips = is_new || attach.offered.first > frontier(before->first_starter);
  const bool may_bind = is_new && request.binding && format_version_ >= 5;
  Leases::Context present_context = context(unix_time);
  present_context.complete_below = completeness_of(may_bind ? attach.sensors : SensorSet());
  const Lease* const granted = leases_.attach(request, present_context);
  if (const Lease* const lease = leases().find(attach.token); may_bind && lease != nullptr && lease->binds())
    keep_complete(present_context.complete_below, *lease);
  moves_open_from_ = first_round_of_moves(unix_time);
  stand_ins_.follow_leases(stand_in_context());
  if (granted == nullptr || granted->runs.empty()) return false;
  if (is_new && format_version_ >= 5) note_stand_ins(attach.sensors);
  if (was_active || (granted->state == LeaseState::active && !granted->succession.is_bequeathed())) {
    if (is_new || !request.dating.doubts_leap) strays_.forget_leaps(attach.sensors);
    if (request.dating.doubts_leap && skips &&
        attach.offered.first > present_.credible_until(outlook(unix_time - doubted_leap_)))
      strays_.doubt_leap(attach.sensors, attach.offered.first);
  }
  return true;
}

bool Ledger::run(const Expire& command, Micros unix_time) {
  if (command.sensors.end_id() > frontiers_.size()) return false;
  // It says nothing of the gateways that only the edit will let in.
  if (command.by_operator && format_version_ < 5) stop_awaiting_edit(unix_time);
  command.sensors.for_each([&](SensorId sensor) {
    const bool is_bound = leases_.binder_of(sensor) != nullptr;
    if (is_bound && !command.by_operator) return;
    if (leased(sensor))
      leases_.end_holder_of(sensor, is_bound ? LeaseState::retired : LeaseState::lapsed, context(unix_time));
    frontiers_.set_expected(sensor, false);
  });
  stand_ins_.follow_leases(stand_in_context());
  return true;
}

bool Ledger::run(const SetCampus& command, Micros unix_time) {
  const Campus& next = *command.campus;
  if (!campus()) {
    // By default whole periods since 1970, so that rounds of a minute or an hour start on the minute or hour.
    clock_ = {next.origin.value_or(unix_time - unix_time % next.round_period), next.round_period};
    if (format_version_ >= 5) founded_unix_ = unix_time;
  } else if (next.version != campus()->version + 1 || next.sensors.size() < frontiers_.size()) {
    return false;
  }
  stop_awaiting_edit(unix_time);
  const Round first_round = first_round_of_new_sensors(unix_time);
  adopt(command);
  effective_rounds_.resize(next.version, first_round);
  // A floor is often added long before its gateway runs, and no result should wait for that.
  const bool awaits_unclaimed = frontiers_.size() == 0 || format_version_ == 1;
  frontiers_.grow(next.sensors.size(), first_round, awaits_unclaimed);
  leases_.release_unwanted(context(unix_time));
  for (SensorId sensor = 0; sensor < next.sensors.size(); ++sensor) {
    // Under a binding lease it counts until the holder has heard of the edit and said goodbye.
    if (!next.sensors[sensor].retired() || leases_.binder_of(sensor) != nullptr) continue;
    leases_.end_holder_of(sensor, LeaseState::retired, context(unix_time));
    frontiers_.set_expected(sensor, false);
  }
  stand_ins_.follow_leases(stand_in_context());
  retired_.for_each([&](SensorId id) {
    if (format_version_ >= 5 && next.sensors[id].retired_in == next.version)
      stand_ins_.follow_retired(id, effective_rounds_.back(), stand_in_context());
  });
  plan_ = {};
  return true;
}

void Ledger::adopt(const SetCampus& command) {
  campus_ = command;
  namesakes_ = std::make_shared<const Namesakes>(*campus());
  retired_ = {};
  moves_.clear();
  const std::vector<Sensor>& sensors = campus()->sensors;
  for (SensorId id = 0; id < sensors.size(); ++id) {
    if (!sensors[id].retired()) continue;
    retired_.append(id);
    namesakes_->for_each(id, [&](SensorId next) {
      if (!sensors[next].retired() && sensors[next].segment != sensors[id].segment)
        moves_.push_back({next, id});
    });
  }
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

bool Ledger::run(const FoundStrays& command, Micros /*unix_time*/) {
  strays_.dispel_doubt(command.rounds);
  return true;
}

std::uint64_t Ledger::load_checkpoint(ByteReader& in) {
  const std::uint64_t format_version = in.number();
  require_format(format_version >= 1 && format_version <= checkpoint_format_version,
                 "a checkpoint was written by a newer release of Grove");
  load(in, format_version);
  return format_version;
}

void Ledger::load(ByteReader& in, std::uint64_t format_version) {
  *this = {};
  if (!decoded<bool>(in)) return;
  adopt(decoded<SetCampus>(in));
  decode(in, effective_rounds_);
  decode(in, clock_);
  frontiers_.load(in, format_version);
  leases_.load(in, frontiers_, format_version);
  decode(in, plan_);
  if (format_version >= 2) decode(in, present_);
  if (format_version == 1) present_.trust(highest());
  readings_end_ = format_version >= 2 ? decoded<Round>(in) : highest();
  if (format_version >= 3) strays_.load(in, format_version);
  notes_strays_ = format_version >= 3 && decoded<bool>(in);
  if (format_version >= 4) {
    decode(in, roll_call_);
    decode(in, restored_readings_end_);
  }
  if (format_version >= 5) {
    repeats_.load(in, *campus());
    stand_ins_.load(in, frontiers_.size());
    decode(in, founded_unix_);
    decode(in, may_lack_edits_);
    roll_call_.load_since_format_5(in);
  }
  unnamed_repeats_end_ = format_version >= 5 ? decoded<Round>(in) : readings_end_;
  for (std::size_t left = format_version >= 5 ? in.count() : 0; left > 0; --left) {
    const auto sensor = decoded<SensorId>(in);
    decode(in, closed_before_lease_[sensor]);
  }
  const auto& leaps = strays_.doubted_leaps();
  require_format(clock_.period > 0 && frontiers_.size() == campus()->sensors.size() &&
                     (leaps.empty() || leaps.rbegin()->first < frontiers_.size()) &&
                     effective_rounds_.size() == campus()->version &&
                     (plan().home.empty() || fits(plan_, *campus())),
                 "a checkpoint does not match its campus");
}

}  // namespace grove::old
