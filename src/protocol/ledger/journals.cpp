#include "protocol/ledger/journals.h"

#include <cstdlib>

namespace grove {
namespace {

using journal::HostEntry;

// Hosts that start together must find each other before any has seats.
constexpr Micros youth = 10 * second;

Bytes bytes_of(const Journals::Entry& entry) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, entry);
  return bytes;
}

void list_host(Journals::Entry& entry, const HostReport& report) {
  std::vector<HostEntry>& hosts = entry.hosts;
  const auto own = std::ranges::find(hosts, report.host.name, &HostEntry::name);
  (own == hosts.end() ? hosts.emplace_back() : *own) = report.host;

  const auto is_spare = [&](const HostEntry& host) { return !entry.keeper.roster().has(host.name); };
  std::erase_if(hosts, [&](const HostEntry& host) {
    return is_spare(host) && std::ranges::count(report.gone, host.name) > 0;
  });
  const auto oldest_spare = std::ranges::find_if(hosts, is_spare);
  if (hosts.size() > Journals::max_hosts && oldest_spare != hosts.end()) hosts.erase(oldest_spare);
}

// A member that stays must not wait for the copy of one that has gone to another journal.
void strike_off(Journals::Entry& entry, const journal::HostName& name, HistoryId history) {
  std::erase_if(entry.hosts, [&](const HostEntry& host) { return host.name == name; });
  std::vector<journal::HostName> members = entry.keeper.roster().names();
  if (std::erase(members, name) > 0 && members.size() == 1) entry.keeper.give_up_all_but(members, history);
}

// A primary leaves only a journal that holds no rounds. That ends with it, since the other member's disk may
// have gone back unnoticed.
void let_leave(Journals::Entry& entry, const HostReport& report, HistoryId history) {
  const journal::Roster& roster = entry.keeper.roster();
  if (report.is_primary && roster.members.size() > 1 && roster.has(report.host.name))
    entry.keeper.give_up_all_but({report.host.name}, history);
  strike_off(entry, report.host.name, history);
}

// It is of a lost history, and no host with a copy has shown up. An empty host that began it again would
// overwrite those.
bool lacks_copy(const Journals::Entry& entry, const HostReport& report, HistoryId history) {
  const journal::Roster& roster = entry.keeper.roster();
  return roster.revision.history != history && roster.members.empty() && report.roster.roster.members.empty();
}

// Its members have gone to other journals, and have put their copies aside.
bool is_abandoned(const Journals::Entry& entry) {
  const journal::Roster& roster = entry.keeper.roster();
  return !roster.members.empty() &&
         std::ranges::none_of(entry.hosts, [&](const HostEntry& host) { return roster.has(host.name); });
}

// A spare may have said goodbye since the primary chose it, and all would wait for it as a member.
journal::RosterRequest grantable(const Journals::Entry& entry, const HostReport& report) {
  const auto is_gone = [&](const journal::HostName& host) {
    return host != report.host.name && !entry.keeper.roster().has(host) &&
           std::ranges::count(entry.hosts, host, &HostEntry::name) == 0;
  };
  journal::RosterRequest request = report.roster;
  if (std::ranges::any_of(request.wanted, is_gone)) request.wanted.clear();
  return request;
}

bool is_of_gateway(const Journals::Entry& entry, const HostReport& report) {
  return (entry.gateway == report.gateway && !report.gateway.empty()) ||
         entry.sensors_digest == report.sensors_digest;
}

// The other journals of its segments that list the host as a spare, by an answer that it has missed. Their
// only member would wait for it after a restart.
std::set<JournalId> awaiting_in_vain(const HostReport& report, const Journals& journals,
                                     const SeatBook& seats, HistoryId history) {
  std::set<JournalId> found;
  if (!journals.all().contains(report.journal)) return found;
  for (const SegmentId segment : seats.segments_of(report.journal)) {
    for (const auto& [key, account] : seats.accounts_in(segment)) {
      const Journals::Entry& other = journals.all().at(key.journal);
      const journal::Roster& roster = other.keeper.roster();
      if (key.journal != report.journal && roster.revision.history == history &&
          !roster.has(report.host.name) &&
          std::ranges::count(other.hosts, report.host.name, &HostEntry::name) > 0)
        found.insert(key.journal);
    }
  }
  return found;
}

}  // namespace

bool Journals::is_within_limits(const HostReport& report) {
  const HostEntry& host = report.host;
  return report.proposal != 0 && report.roster.wanted.size() <= Journals::max_hosts &&
         std::max({report.gateway.size(), host.name.size(), host.segment.size(), host.address.size(),
                   host.machine.size()}) <= max_report_text_bytes;
}

bool Journals::has_elder(const HostReport& report, const SeatBook& seats) const {
  const auto age_of = [&](JournalId id) { return std::pair(entries_.at(id).begun_unix, id); };
  for (const SegmentId segment : seats.segments_of(report.journal)) {
    for (const auto& [key, account] : seats.accounts_in(segment)) {
      if (age_of(key.journal) < age_of(report.journal) && is_of_gateway(entries_.at(key.journal), report) &&
          !account.wanted.empty() && !seats.is_retired(key.journal) && seats.holds_rounds(key.journal))
        return true;
    }
  }
  return false;
}

bool Journals::has_young_twin(JournalId journal, const SeatBook& seats, Micros unix_time) const {
  const auto is_young = [&](const Entry& entry) { return std::abs(unix_time - entry.begun_unix) < youth; };
  const Entry& own = entries_.at(journal);
  if (!is_young(own) || seats.holds_rounds(journal)) return false;
  return std::ranges::any_of(entries_, [&](const auto& other) {
    const auto& [id, entry] = other;
    return entry.sensors_digest == own.sensors_digest && is_young(entry) &&
           std::pair(entry.begun_unix, id) < std::pair(own.begun_unix, journal) && !seats.is_retired(id) &&
           !is_abandoned(entry);
  });
}

JournalId Journals::journal_for(const HostReport& report, SegmentId segment, const SeatBook& seats,
                                HistoryId history, Micros unix_time) const {
  if (!is_within_limits(report)) return 0;
  const auto own = entries_.find(report.journal);
  if (report.journal != 0 && own == entries_.end())
    return history != 0 || seats.accounts().contains({segment, report.journal}) ? report.journal : 0;

  const auto is_in_use = [&](JournalId id) {
    return !seats.is_retired(id) && !lacks_copy(entries_.at(id), report, history) &&
           !is_abandoned(entries_.at(id)) &&
           (seats.holds_rounds(id) || std::abs(unix_time - entries_.at(id).begun_unix) < youth);
  };
  if (own != entries_.end() && (!report.is_free || is_in_use(report.journal))) return report.journal;
  // Until a restored keeper has found the newest roster, it cannot tell who would wait for this host.
  if (own != entries_.end() && own->second.keeper.roster().revision < report.roster.roster.revision &&
      !report.roster.roster.members.empty() && !seats.is_retired(report.journal))
    return report.journal;
  // A host has shown that it has the keys of these.
  std::vector segments{segment};
  if (own != entries_.end())
    std::ranges::copy(seats.segments_of(report.journal), std::back_inserter(segments));
  for (const SegmentId each : segments) {
    for (const auto& [key, account] : seats.accounts_in(each)) {
      const Entry& entry = entries_.at(key.journal);
      // A restore may list it as a member of one whose copy it has put aside.
      const bool has_left = entry.keeper.roster().has(report.host.name);
      if (is_of_gateway(entry, report) && is_in_use(key.journal) && !has_left) return key.journal;
    }
  }
  const bool can_go_on = own != entries_.end() && !seats.is_retired(report.journal) && !report.was_retired &&
                         own->second.keeper.roster().has(report.host.name);
  return can_go_on ? report.journal : report.proposal;
}

std::optional<journal::HostName> Journals::departed_host(const HostReport& report, SegmentId segment,
                                                         const SeatBook& seats, HistoryId history) const {
  const auto own = entries_.find(report.journal);
  if (own == entries_.end() || own->second.keeper.roster().revision.history == history) return std::nullopt;
  std::vector<journal::HostName> hosts = own->second.keeper.roster().names();
  if (std::erase(hosts, report.host.name) == 0) return std::nullopt;
  if (hosts.size() > 1) hosts.clear();
  for (const HostEntry& host : own->second.hosts) {
    if (host.name != report.host.name) hosts.push_back(host.name);
  }
  for (const auto& [key, account] : seats.accounts_in(segment)) {
    const journal::Roster& other = entries_.at(key.journal).keeper.roster();
    for (const journal::HostName& host : hosts) {
      if (other.revision.history == history && other.has(host)) return host;
    }
  }
  return std::nullopt;
}

HostAnswer Journals::update(Entry& entry, JournalId journal, const HostReport& report, const SeatBook& seats,
                            HistoryId history) {
  HostAnswer answer{journal, seats.is_retired(journal)};
  if (journal == report.journal && !lacks_copy(entry, report, history)) {
    const journal::Roster& roster = entry.keeper.roster();
    // A person has given up its copies already, so the first member to return delivers what it can.
    const bool waits =
        (report.is_doubtful && roster.members.size() > 1) || roster.revision.history != history;
    if (answer.is_retired && waits && roster.has(report.host.name))
      entry.keeper.give_up_all_but({report.host.name}, history);
    const bool says_goodbye = std::ranges::count(report.gone, report.host.name) > 0;
    // It has given up waiting for its partner, which must not wait for it in turn.
    if (says_goodbye && report.is_doubtful && !report.is_primary && roster.revision.history == history &&
        !seats.holds_rounds(journal))
      strike_off(entry, report.host.name, history);
    const bool was_member = roster.has(report.host.name);
    const bool had_two = roster.members.size() > 1;
    journal::RosterRequest request = grantable(entry, report);
    // Its disk may have gone back as far as the log, to before another member joined.
    request.knows_roster &= !seats.is_unsure(journal);
    // With all of the lost log, the keeper has the newest roster, and no spare can know of another.
    request.knows_roster |= had_two && seats.knows_lost_log();
    answer.roster = entry.keeper.take(request, history);
    entry.has_lost_copy = (entry.has_lost_copy || had_two) && roster.members.size() == 1 && !says_goodbye;
    if (report.is_primary)
      std::tie(entry.gateway, entry.sensors_digest) = std::tie(report.gateway, report.sensors_digest);
    if (report.is_primary && roster.has(report.host.name)) entry.giver.clear();
    if (was_member && !roster.has(report.host.name) && roster.names() == report.roster.wanted)
      entry.giver = report.host.name;
    if (report.is_primary && says_goodbye) entry.begun_unix = 0;
  }
  list_host(entry, report);
  answer.hosts = entry.hosts;
  return answer;
}

std::optional<HostAnswer> Journals::peek(const HostReport& report, SegmentId segment, const SeatBook& seats,
                                         HistoryId history, Micros unix_time) const {
  const JournalId journal = journal_for(report, segment, seats, history, unix_time);
  if (journal == 0) return HostAnswer{};
  const auto found = entries_.find(journal);
  if (journal != report.journal || found == entries_.end() || !report.roster.wanted.empty() ||
      departed_host(report, segment, seats, history) ||
      !awaiting_in_vain(report, *this, seats, history).empty())
    return std::nullopt;
  // How far a journal has come is not worth an entry of the log, since its leases show that.
  HostReport calm = report;
  calm.roster.committed = {};
  Entry entry = found->second;
  const HostAnswer answer = update(entry, journal, calm, seats, history);
  return bytes_of(entry) == bytes_of(found->second) ? std::optional(answer) : std::nullopt;
}

HostAnswer Journals::take(const HostReport& report, SegmentId segment, SeatBook& seats, HistoryId history,
                          Micros unix_time) {
  const JournalId journal = journal_for(report, segment, seats, history, unix_time);
  if (journal == 0) return {};
  if (const auto former = entries_.find(report.journal);
      journal != report.journal && former != entries_.end())
    let_leave(former->second, report, history);
  if (const auto partner = departed_host(report, segment, seats, history))
    strike_off(entries_.at(report.journal), *partner, history);
  // It may have missed an answer that sent it to another journal, whose member would wait for it.
  for (const auto& [key, account] : seats.accounts_in(segment)) {
    if (report.journal != 0 || key.journal == journal) continue;
    Entry& other = entries_.at(key.journal);
    if (!other.keeper.roster().has(report.host.name)) strike_off(other, report.host.name, history);
  }
  if (journal == report.journal) {
    for (const JournalId other : awaiting_in_vain(report, *this, seats, history))
      strike_off(entries_.at(other), report.host.name, history);
  }
  // One that a restore has taken out of the log is of an earlier history.
  const journal::RosterKeeper keeper(journal == report.journal ? 0 : history);
  const Entry fresh{report.gateway, report.sensors_digest, unix_time, {}, keeper};
  seats.open_account({segment, journal});
  return update(entries_.try_emplace(journal, fresh).first->second, journal, report, seats, history);
}

bool Journals::give_up_all_but(JournalId journal, const std::set<journal::HostName>& hosts,
                               HistoryId history) {
  const auto found = entries_.find(journal);
  const auto is_listed = [&](const journal::HostName& host) {
    return std::ranges::count(found->second.hosts, host, &HostEntry::name) > 0;
  };
  if (found == entries_.end() || hosts.empty() || !std::ranges::all_of(hosts, is_listed)) return false;
  found->second.keeper.give_up_all_but({hosts.begin(), hosts.end()}, history);
  found->second.has_lost_copy = hosts.size() == 1;
  return true;
}

void Journals::recall(JournalId journal, const Entry& lost) {
  Entry& own = entries_.try_emplace(journal, lost).first->second;
  if (own.keeper.roster().revision <= lost.keeper.roster().revision) own = lost;
}

bool Journals::has_live_copy(JournalId journal, const SeatBook& seats, HistoryId history) const {
  const auto found = entries_.find(journal);
  return found != entries_.end() && !found->second.hosts.empty() && !is_abandoned(found->second) &&
         !seats.is_retired(journal) &&
         (seats.knows_lost_log() || seats.is_unsure(journal) ||
          found->second.keeper.roster().revision.history == history);
}

bool Journals::admits(JournalId journal, const Pass& pass) const {
  const auto found = entries_.find(journal);
  return found != entries_.end() && !is_abandoned(found->second) &&
         pass.roster >= found->second.keeper.roster().given_up_before;
}

}  // namespace grove
