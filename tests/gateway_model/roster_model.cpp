#include "gateway_model/roster_model.h"

#include <algorithm>
#include <bit>
#include <tuple>

namespace grove::model {
namespace {

using Hosts = RosterModel::Hosts;
using Log = RosterModel::Log;
using State = RosterModel::State;
using TermId = RosterModel::TermId;
constexpr int host_count = RosterModel::host_count;
constexpr Hosts all_hosts = (1 << host_count) - 1;

Hosts only(int host) { return 1 << host; }
bool has(Hosts hosts, int host) { return (hosts & only(host)) != 0; }
bool includes(Hosts hosts, Hosts some) { return (hosts & some) == some; }

int shared_size(const Log& one, const Log& other) {
  int size = 0;
  while (size < std::min(one.size, other.size) && one.records[size] == other.records[size]) ++size;
  return size;
}

bool starts_with(const Log& log, const Log& start) { return shared_size(log, start) == start.size; }

Log first(Log log, int size) {
  log.size = size;
  std::fill(log.records.begin() + size, log.records.end(), 0);
  return log;
}

auto rank(const State& state, TermId id) {
  const RosterModel::Term& term = state.terms[id];
  return std::tuple(term.epoch, term.turn, term.primary, id);
}

auto reach(const State& state, const Log& log) {
  return std::pair(rank(state, log.size == 0 ? 0 : log.records[log.size - 1]), log.size);
}

bool is_led(const State& state, TermId id) {
  return id != 0 && state.hosts[state.terms[id].primary].term == id;
}

bool leads(const State& state, int host) {
  const TermId id = state.hosts[host].term;
  return id != 0 && state.terms[id].primary == host;
}

Hosts members_known_to(const State& state, int host) {
  return state.rosters[state.hosts[host].epoch].members;
}

void leave_term(State& state, int host) {
  if (leads(state, host)) {
    RosterModel::Term& term = state.terms[state.hosts[host].term];
    term.followers = 0;
    term.synced = {};
  }
  state.hosts[host].term = 0;
  state.hosts[host].needs = 0;
}

// `staying` keep their dates of joining.
void issue_roster(State& state, Hosts members, Hosts staying) {
  const RosterModel::Roster before = state.rosters[state.keepers_epoch];
  state.keepers_epoch = ++state.newest_epoch;
  RosterModel::Roster& roster = state.rosters.at(state.newest_epoch);
  roster.members = members;
  for (int host = 0; host < host_count; ++host) {
    if (has(members, host)) roster.since[host] = has(staying, host) ? before.since[host] : state.newest_epoch;
    if (members == only(host)) state.alone = members;
  }
}

}  // namespace

State RosterModel::start() const {
  State state{.left = limits_};
  issue_roster(state, only(limits_.first_members) - 1, 0);
  for (int host = 0; host < host_count; ++host)
    state.hosts[host] = {.epoch = 1, .is_current = host < limits_.first_members};
  return state;
}

void RosterModel::for_each_next(const State& state, const Visit& visit) const {
  // The first members are alike, so one of them takes the first step.
  if (state.left.terms == limits_.terms && state.left.changes == limits_.changes) {
    lead(state, 0, visit);
    return change_roster(state, 0, visit);
  }
  for (int host = 0; host < host_count; ++host) {
    learn_roster(state, host, visit);
    compare(state, host, visit);
    lead(state, host, visit);
    follow(state, host, visit);
    write(state, host, visit);
    sync(state, host, visit);
    change_roster(state, host, visit);
    sign_over(state, host, visit);
    inherit(state, host, visit);
    pass_roster_on(state, host, visit);
    restart(state, host, visit);
    lose_disk(state, host, visit);
    report(state, host, visit);
  }
  restore(state, visit);
}

const char* RosterModel::violation(const State& state, bool /*is_dead_end*/) {
  if (state.has_forked) return "two records are acknowledged in one place";
  const auto has_all = [&](const Host& host) { return starts_with(host.log, state.acknowledged); };
  Hosts complete = 0;
  for (int host = 0; host < host_count; ++host) {
    const Host& self = state.hosts[host];
    if (has_all(self)) complete |= only(host);
    if ((self.is_current || leads(state, host)) && self.epoch == state.newest_epoch && !has_all(self))
      return "a copy that may lead lacks an acknowledged record";
  }
  Hosts keepers = state.rosters[state.newest_epoch].members;
  for (int host = 0; host < host_count; ++host) {
    if (keepers == only(host)) keepers |= state.hosts[host].heir;
  }
  const bool is_kept = (complete & keepers) != 0;
  return is_kept ? nullptr : "an acknowledged record is on no member";
}

void RosterModel::learn_roster(const State& state, int host, const Visit& visit) const {
  for (int epoch = state.hosts[host].epoch + 1; epoch <= state.newest_epoch; ++epoch) {
    State next = state;
    Host& self = next.hosts[host];
    const Roster& roster = state.rosters[epoch];
    self.is_current &= has(roster.members, host) &&
                       (roster.since[host] <= self.epoch || fault_ == Fault::stays_current_through_absence);
    self.epoch = epoch;
    self.no_further = 0;
    self.goes_on_alone = false;
    if (fault_ != Fault::follows_an_earlier_roster) leave_term(next, host);
    visit({"host {} hears of roster {}", host, epoch}, next);
  }
}

void RosterModel::compare(const State& state, int host, const Visit& visit) const {
  const Host& self = state.hosts[host];
  const Hosts members = members_known_to(state, host);
  if (self.is_current || !has(members, host) || self.heir != 0) return;
  for (int other = 0; other < host_count; ++other) {
    const Host& peer = state.hosts[other];
    const Log log = peer.heir != 0 ? first(peer.log, std::min(peer.log.size, peer.signed_size)) : peer.log;
    const bool is_further = fault_ == Fault::compares_by_length ? log.size > self.log.size
                                                                : reach(state, log) > reach(state, self.log);
    if (peer.goes_on_alone && fault_ != Fault::old_giver_compares_with_lone_heir) continue;
    if (!has(members, other) || peer.epoch != self.epoch || is_further) continue;
    // A primary speaks of what it has written, synced or not.
    if (leads(state, other) && reach(state, state.terms[peer.term].log) > reach(state, self.log)) continue;
    State next = state;
    Host& changed = next.hosts[host];
    changed.no_further |= only(other) & ~only(host);
    changed.is_current = includes(changed.no_further | only(host), members);
    if (changed.is_current) changed.no_further = changed.needs = 0;
    visit({"host {} finds host {} no further than itself", host, other}, next);
  }
}

void RosterModel::lead(State state, int host, const Visit& visit) const {
  Host& self = state.hosts[host];
  const bool may_lead =
      fault_ == Fault::leads_with_any_copy ? has(members_known_to(state, host), host) : self.is_current;
  if (state.left.terms == 0 || !may_lead) return;
  const TermId id = limits_.terms - --state.left.terms;
  const Term& promised = state.terms[self.promised];
  Term& term = state.terms.at(id);
  term = {.epoch = self.epoch, .log = self.log, .followers = only(host)};
  term.turn = promised.epoch == self.epoch ? promised.turn + 1 : 1;
  term.primary = host;
  term.is_alone = self.goes_on_alone;
  leave_term(state, host);
  self.promised = self.term = id;
  visit({"host {} begins term {}", host, id}, state);
}

void RosterModel::follow(const State& state, int host, const Visit& visit) const {
  const Host& self = state.hosts[host];
  for (int id = 1; id <= limits_.terms - state.left.terms; ++id) {
    const Term& term = state.terms[id];
    if (term.primary == host || self.term == id || self.signs_in != 0 || has(term.out_of_reach, host))
      continue;
    if (has(term.followers, host) && fault_ != Fault::member_rejoins_its_term) continue;
    const bool is_wrongly_taken = fault_ == Fault::follows_an_earlier_roster && term.epoch < self.epoch;
    if ((term.epoch != self.epoch || rank(state, id) < rank(state, self.promised)) && !is_wrongly_taken)
      continue;
    State next = state;
    leave_term(next, host);
    next.hosts[host].promised = id;
    // Records come only from a primary that has heard the promise.
    if (is_led(state, id) || fault_ == Fault::truncates_without_round_trip) next.hosts[host].term = id;
    if (next.hosts[host].term == id && has(state.rosters[term.epoch].members, host)) {
      if (!self.is_current) next.hosts[host].needs = term.log.size;
      if (is_led(next, id)) next.terms[id].followers |= only(host);
    }
    visit({"host {} follows term {}", host, id}, next);
  }
}

void RosterModel::write(State state, int host, const Visit& visit) const {
  if (state.left.records == 0 || !leads(state, host)) return;
  const TermId id = state.hosts[host].term;
  Term& term = state.terms[id];
  if (!includes(term.followers, state.rosters[term.epoch].members) && !term.is_alone &&
      fault_ != Fault::writes_before_all_follow)
    return;
  --state.left.records;
  term.log.records.at(term.log.size++) = id;
  visit({"host {} writes record {}", host, term.log.size}, state);
}

// It drops what differs from its term's log, and takes the next record. So does a primary's own disk.
void RosterModel::sync(State state, int host, const Visit& visit) const {
  Host& self = state.hosts[host];
  if (self.term == 0) return;
  Term& term = state.terms[self.term];
  const int shared = shared_size(self.log, term.log);
  self.log = first(term.log, shared < self.log.size ? shared : std::min<int>(shared + 1, term.log.size));
  if (has(state.rosters[term.epoch].members, host)) {
    const bool is_awaited = !term.is_alone || fault_ == Fault::giver_catches_up_with_lone_heir;
    if (self.log.size >= self.needs && term.epoch == self.epoch && is_awaited) {
      self.is_current = true;
      self.heir = self.signed_size = 0;
      self.no_further = self.needs = 0;
      if (self.epoch == state.newest_epoch && !has(state.alone, host)) state.alone = 0;
    }
    if (is_led(state, self.term)) {
      term.synced[host] = self.log.size;
      acknowledge(state, self.term);
    }
  }
  visit({"host {} has synced {} records", host, self.log.size}, state);
}

void RosterModel::acknowledge(State& state, TermId id) const {
  const Term& term = state.terms[id];
  std::uint8_t size = term.synced[term.primary];
  for (int host = 0; host < host_count && fault_ != Fault::acknowledges_with_one_copy; ++host) {
    if (has(state.rosters[term.epoch].members, host) && !term.is_alone)
      size = std::min(size, term.synced[host]);
  }
  if (size == 0 || term.log.records[size - 1] != id) return;
  const Log committed = first(term.log, size);
  if (starts_with(committed, state.acknowledged)) state.acknowledged = committed;
  state.has_forked |= !starts_with(state.acknowledged, committed);
}

// Only a primary asks, but its request may outlive its term.
void RosterModel::change_roster(const State& state, int host, const Visit& visit) const {
  const Host& self = state.hosts[host];
  if (state.left.changes == 0 || !self.is_current || state.is_restored) return;
  if (self.epoch != state.keepers_epoch && fault_ != Fault::keeper_takes_stale_request) return;
  const Hosts members = members_known_to(state, host);
  Hosts backups = 0;
  for (int other = 0; other < host_count; ++other) {
    const Host& peer = state.hosts[other];
    const bool is_ready = peer.epoch == self.epoch && peer.is_current;
    if (other != host && (is_ready || fault_ == Fault::drops_before_spare_is_current)) backups |= only(other);
  }
  for (Hosts wanted = 1; wanted <= all_hosts; ++wanted) {
    if (!has(wanted, host) || wanted == members) continue;
    if (!includes(wanted, members) && wanted != only(host) && (wanted & backups) == 0) continue;
    State next = state;
    --next.left.changes;
    issue_roster(next, wanted, state.rosters[state.keepers_epoch].members);
    visit({"host {} gets a roster of {:03b}", host, wanted}, next);
  }
}

// It stops in order, and its partner has all of its records.
void RosterModel::sign_over(State state, int host, const Visit& visit) {
  Host& self = state.hosts[host];
  const Hosts partners = members_known_to(state, host) & ~only(host);
  if (state.left.sign_overs == 0 || !self.is_current || !std::has_single_bit(partners)) return;
  const Host& heir = state.hosts[std::countr_zero(partners)];
  if (!heir.is_current || heir.epoch != self.epoch || !starts_with(heir.log, self.log)) return;
  --state.left.sign_overs;
  leave_term(state, host);
  self.is_current = false;
  self.signs_in = self.epoch;
  self.heir = partners;
  self.signed_size = self.log.size;
  state.alone |= partners;
  visit({"host {} signs the journal over", host}, state);
}

void RosterModel::inherit(State state, int host, const Visit& visit) {
  Host& self = state.hosts[host];
  const auto giver = std::ranges::find_if(state.hosts, [&](const Host& other) {
    return other.signs_in == self.epoch && other.heir == only(host);
  });
  if (!self.goes_on_alone && (giver == state.hosts.end() || !self.is_current)) return;
  leave_term(state, host);
  self.goes_on_alone = !self.goes_on_alone;
  if (self.goes_on_alone && rank(state, giver->promised) > rank(state, self.promised))
    self.promised = giver->promised;
  visit({"host {} has the right to go on alone: {}", host, self.goes_on_alone}, state);
}

// An earlier request has left the giver as the only member.
void RosterModel::pass_roster_on(State state, int host, const Visit& visit) {
  const Host& self = state.hosts[host];
  if (state.left.changes == 0 || self.heir == 0 || members_known_to(state, host) != only(host) ||
      self.epoch != state.keepers_epoch || state.is_restored)
    return;
  --state.left.changes;
  issue_roster(state, self.heir, 0);
  visit({"host {} gets a roster of its heir", host}, state);
}

void RosterModel::restart(State state, int host, const Visit& visit) const {
  if (state.left.restarts == 0) return;
  --state.left.restarts;
  start_anew(state, host);
  visit({"host {} restarts", host}, state);
}

// The old disk may hold any start of any term's log.
void RosterModel::lose_disk(const State& state, int host, const Visit& visit) const {
  if (state.left.old_disks == 0 || has(state.alone, host)) return;
  for (int id = 0; id <= limits_.terms - state.left.terms; ++id) {
    if (rank(state, id) > rank(state, state.hosts[host].promised)) continue;
    const Term& term = state.terms[id];
    for (int size = 0; size <= term.log.size; ++size) {
      State next = state;
      --next.left.old_disks;
      Host& self = next.hosts[host];
      self.epoch = term.epoch;
      self.promised = id;
      self.log = first(term.log, size);
      self.heir = self.signed_size = 0;
      start_anew(next, host);
      visit({"host {} returns with a disk of {} records", host, size}, next);
    }
  }
}

// It hears at once from the other hosts, since a later answer, or the keeper's, could only tell it more.
void RosterModel::start_anew(State& state, int host) const {
  leave_term(state, host);
  for (int id = 1; id <= limits_.terms - state.left.terms; ++id) {
    if (!is_led(state, id)) state.terms[id].out_of_reach |= only(host);
  }
  Host& self = state.hosts[host];
  const Hosts asked = fault_ == Fault::restart_asks_only_members ? members_known_to(state, host) : all_hosts;
  for (int other = 0; other < host_count; ++other) {
    if (has(asked, other)) self.epoch = std::max(self.epoch, state.hosts[other].epoch);
    // One that has yet to hear from it will see a new connection, and ask all members again.
    Hosts& answered = state.hosts[other].no_further;
    if (has(members_known_to(state, other) & ~answered, host) && fault_ != Fault::compares_with_old_answers)
      answered = 0;
  }
  self.no_further = 0;
  self.signs_in = 0;
  self.goes_on_alone = false;
  if (fault_ == Fault::giver_forgets_its_signature) self.heir = self.signed_size = 0;
  self.is_current = fault_ == Fault::restart_trusts_its_copy && has(members_known_to(state, host), host);
}

void RosterModel::restore(const State& state, const Visit& visit) {
  for (int epoch = 1; epoch <= state.newest_epoch && state.left.restores > 0; ++epoch) {
    State next = state;
    --next.left.restores;
    next.keepers_epoch = epoch;
    next.is_restored = true;
    next.agreed = 0;
    visit({"the keeper is restored to roster {}", epoch}, next);
  }
}

void RosterModel::report(State state, int host, const Visit& visit) const {
  const int epoch = state.hosts[host].epoch;
  if (!state.is_restored || epoch < state.keepers_epoch) return;
  const Hosts members = state.rosters[epoch].members;
  if (epoch > state.keepers_epoch) state.agreed = 0;
  state.keepers_epoch = epoch;
  state.agreed |= only(host) & members;
  if (state.agreed == members || (state.agreed != 0 && fault_ == Fault::restore_believes_one_member)) {
    issue_roster(state, members, fault_ == Fault::restore_keeps_copies_current ? members : 0);
    state.is_restored = false;
    state.agreed = 0;
  }
  visit({"host {} tells the keeper of roster {}", host, epoch}, state);
}

}  // namespace grove::model
