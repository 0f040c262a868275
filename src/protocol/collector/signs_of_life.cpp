#include "protocol/collector/signs_of_life.h"

#include <cstdlib>

#include "protocol/brief_absence.h"

namespace grove {
namespace {

// One that waits asks twice a second.
constexpr Micros waiting_memory = 3 * second;
// The last copy must not be given up for a hiccup while a retirement listens.
constexpr Micros last_copys_memory = brief_absence - second / 2;
// Longer than a retirement listens.
constexpr Micros takeover_memory = brief_absence + 5 * second;

std::optional<Micros> last_heard(JournalId journal, const Ledger& ledger, const TroubleBoard& board) {
  std::optional<Micros> last = board.heard_at(journal);
  for (const SegmentId segment : ledger.seats().segments_of(journal)) {
    for (const std::uint64_t token : ledger.seats().accounts().at({segment, journal}).leases)
      last = std::max(last, board.heard_at(token));
  }
  return last;
}

// A reserve that only keeps the rounds open has not taken the place of the lost host.
bool lacks_inputs(JournalId journal, const Ledger& ledger, const TroubleBoard& board) {
  for (const SegmentId segment : ledger.seats().segments_of(journal)) {
    for (const std::uint64_t token : ledger.seats().accounts().at({segment, journal}).leases) {
      if (board.has_trouble(segment, token, "no_inputs") || board.has_trouble(segment, token, "some_inputs"))
        return true;
    }
  }
  return false;
}

}  // namespace

TroubleNews news_of_other_release(SegmentId segment, JournalId journal) {
  return {
      {{"other_release", 1, "has a host of another release, which keeps its readings until it is upgraded"}},
      segment,
      journal};
}

std::optional<Survivor> WaitingMembers::note(const GatewayReport& report, const Ledger& ledger,
                                             Micros unix_time) {
  const auto* const of_seats = std::get_if<SeatReport>(&report.content);
  if (of_seats == nullptr) return note(std::get<HostReport>(report.content), ledger, unix_time);
  if (ledger.journals().all().contains(of_seats->journal))
    asked_at_[{report.segment, of_seats->journal}] = unix_time;
  return std::nullopt;
}

std::optional<Survivor> WaitingMembers::note(const HostReport& report, const Ledger& ledger,
                                             Micros unix_time) {
  const auto entry = ledger.journals().all().find(report.journal);
  if (entry == ledger.journals().all().end()) return std::nullopt;
  copies_.note(report, unix_time);
  const journal::Roster& roster = entry->second.keeper.roster();
  if (roster.members.size() > 1 && report.roster.wanted.size() == 1)
    gone_alone_at_[report.journal] = unix_time;

  const journal::HostName& host = report.host.name;
  if (!(roster.has(host) ? report.waits_for_host() : entry->second.giver == host)) {
    heard_.erase({report.journal, host});
    return std::nullopt;
  }
  const Standstill standstill = ledger.standstill_of(report.journal);
  Heard& heard = heard_[{report.journal, host}];
  const bool goes_on = heard.standstill == standstill && heard.since_unix != 0;
  heard = {unix_time, report.is_primary, goes_on ? heard.since_unix : unix_time, standstill};
  // Every member is in doubt for a moment after a start.
  if (unix_time - heard.since_unix < second || ledger.has_survivor(report.journal, host)) return std::nullopt;
  return Survivor{report.journal, host, standstill};
}

bool WaitingMembers::has_just_gone_alone(JournalId journal, Micros unix_time) const {
  const auto gone = gone_alone_at_.find(journal);
  return gone != gone_alone_at_.end() && std::abs(unix_time - gone->second) <= takeover_memory;
}

std::optional<KeepCopy> WaitingMembers::survivors_of(JournalId journal, const Ledger& ledger,
                                                     Micros unix_time) const {
  const Journals::Entry& entry = ledger.journals().all().at(journal);
  Micros memory = waiting_memory;
  const auto is_silent = [&](const journal::HostName& host) {
    // Only a listed host can be kept, and a restore may have struck it off.
    if (std::ranges::count(entry.hosts, host, &journal::HostEntry::name) == 0) return true;
    // One that has been heard to outlast the others is kept however long it is silent. That changes the
    // roster, so the next retirement can give it up.
    if (memory == last_copys_memory && ledger.has_survivor(journal, host)) return false;
    const auto heard = heard_.find({journal, host});
    return heard == heard_.end() || std::abs(unix_time - heard->second.unix_time) > memory;
  };
  std::vector<journal::HostName> hosts = entry.keeper.roster().names();
  if (std::ranges::all_of(hosts, is_silent) && is_silent(entry.giver)) memory = last_copys_memory;
  // After a restore, even an only member needs the word of every host.
  const bool misses_host = std::erase_if(hosts, is_silent) > 0 ||
                           entry.keeper.roster().revision.history != ledger.roll_call().history();
  if (hosts.empty() && !is_silent(entry.giver)) hosts.push_back(entry.giver);
  if (hosts.empty() || (hosts.size() == 1 && !misses_host)) return std::nullopt;
  return KeepCopy{journal, {hosts.begin(), hosts.end()}};
}

bool WaitingMembers::has_primary(const KeepCopy& survivors) const {
  return std::ranges::any_of(survivors.hosts, [&](const journal::HostName& host) {
    const auto heard = heard_.find({survivors.journal, host});
    return heard != heard_.end() && heard->second.is_primary;
  });
}

bool WaitingMembers::is_asking(SeatBook::Key key, Micros unix_time) const {
  return since_asking(key, unix_time).value_or(never) <= waiting_memory;
}

std::optional<Micros> WaitingMembers::since_asking(SeatBook::Key key, Micros unix_time) const {
  const auto asked = asked_at_.find(key);
  return asked == asked_at_.end() ? std::nullopt : std::optional(std::abs(unix_time - asked->second));
}

std::vector<SegmentId> WaitingMembers::segments_with_survivor(const Ledger& ledger, Micros unix_time) const {
  std::set<JournalId> journals;
  for (const auto& [member, heard] : heard_) {
    if (ledger.journals().all().contains(member.first) && survivors_of(member.first, ledger, unix_time))
      journals.insert(member.first);
  }
  std::vector<SegmentId> segments;
  if (journals.empty()) return segments;
  for (const auto& [key, account] : ledger.seats().accounts()) {
    if (journals.contains(key.journal) && !account.is_retired &&
        (segments.empty() || segments.back() != key.segment))
      segments.push_back(key.segment);
  }
  return segments;
}

std::vector<SignOfLife> signs_of_life(const SensorSet& sensors, const Ledger& ledger,
                                      const TroubleBoard& board, const WaitingMembers& waiting,
                                      Micros unix_time, const NamedGateway& named) {
  const bool is_named = named.journal != 0;
  const auto sign_of = [&](SeatBook::Key key) {
    SignOfLife sign{
        .segment = key.segment, .journal = key.journal, .is_asking = waiting.is_asking(key, unix_time)};
    if (const auto entry = ledger.journals().all().find(key.journal);
        entry != ledger.journals().all().end()) {
      sign.has_lost_copy = entry->second.has_lost_copy && !lacks_inputs(key.journal, ledger, board);
      sign.has_just_lost_copy = sign.has_lost_copy && waiting.has_just_gone_alone(key.journal, unix_time);
      sign.survivors = waiting.copies().furthest_of(key.journal, ledger, unix_time);
      if (!sign.survivors) sign.survivors = waiting.survivors_of(key.journal, ledger, unix_time);
    }
    // A journal is retired as a whole, and a partner is not lost, if it serves anywhere.
    if (!sign.survivors || !waiting.has_primary(*sign.survivors))
      sign.heard_at = last_heard(key.journal, ledger, board);
    // One whose leases have to wait shows only by asking that it is alive.
    if (const std::optional<Micros> since = waiting.since_asking(key, unix_time); since && is_named)
      sign.heard_at = std::max(sign.heard_at, std::optional(named.now - *since));
    // A converted journal's id is also the token of its first lease.
    sign.is_of_other_release = std::ranges::any_of(
        ledger.seats().segments_of(key.journal),
        [&](SegmentId segment) { return board.has_trouble(segment, key.journal, "other_release"); });
    return sign;
  };
  std::vector<SignOfLife> signs;
  for (const auto& [token, lease] : ledger.leases().active()) {
    if (is_named || !lease.binding || lease.seating || !lease.sensors.overlaps(sensors)) continue;
    const bool is_old_gateway = lease.seal.trails;
    signs.push_back({.segment = lease.segment,
                     .heard_at = is_old_gateway ? never : board.heard_at(token),
                     .incarnation = lease.incarnation,
                     .sensors = lease.sensors,
                     .is_of_other_release = is_old_gateway});
  }
  for (const SeatBook::Key key : is_named ? ledger.seats().accounts_of(named.journal)
                                          : ledger.seats().accounts_for(sensors, ledger.seat_view())) {
    const std::vector<std::uint64_t>& tokens = ledger.seats().accounts().at(key).leases;
    SignOfLife sign = sign_of(key);
    if (tokens.empty()) signs.push_back(sign);
    for (const std::uint64_t token : tokens) {
      sign.incarnation = ledger.leases().find(token)->incarnation;
      sign.sensors = ledger.leases().find(token)->sensors;
      signs.push_back(sign);
    }
  }
  if (is_named) return signs;
  // A restored log has no leases of a journal that has yet to find a primary.
  std::set<SegmentId> segments;
  sensors.for_each([&](SensorId id) { segments.insert(ledger.campus()->sensors[id].segment); });
  for (const SegmentId segment : segments) {
    for (const auto& [key, account] : ledger.seats().accounts_in(segment)) {
      // One that has given this segment up is named by those in which it holds rounds.
      const bool has_left = account.heard_in == ledger.roll_call().history() && account.wanted.empty() &&
                            !account.holds_rounds() && ledger.seats().holds_rounds(key.journal);
      if (SignOfLife sign = sign_of(key); account.leases.empty() && sign.survivors && !has_left)
        signs.push_back(std::move(sign));
    }
  }
  return signs;
}

}  // namespace grove
