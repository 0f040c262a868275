#include "protocol/collector/signs_of_life.h"

#include <cstdlib>

namespace grove {
namespace {

// One that waits asks twice a second.
constexpr Micros waiting_memory = 3 * second;

// A primary waits if it needs another roster, and a member has not confirmed this one since a restore.
bool waits(const HostReport& report) {
  if (!report.is_primary) return report.is_doubtful;
  const journal::RosterRequest& request = report.roster;
  return !request.wanted.empty() && request.roster.revision.history < request.history;
}

}  // namespace

void WaitingMembers::note(const GatewayReport& report, const Journals& journals, Micros unix_time) {
  const auto* const of_seats = std::get_if<SeatReport>(&report.content);
  if (of_seats == nullptr) return note(std::get<HostReport>(report.content), journals, unix_time);
  if (journals.all().contains(of_seats->journal)) asked_at_[{report.segment, of_seats->journal}] = unix_time;
}

void WaitingMembers::note(const HostReport& report, const Journals& journals, Micros unix_time) {
  const auto entry = journals.all().find(report.journal);
  if (entry == journals.all().end()) return;
  const std::pair member(report.journal, report.host.name);
  if (entry->second.keeper.roster().has(report.host.name) ? waits(report)
                                                          : entry->second.giver == report.host.name) {
    heard_[member] = {unix_time, report.is_primary};
  } else {
    heard_.erase(member);
  }
}

std::optional<KeepCopy> WaitingMembers::survivors_of(JournalId journal, const Ledger& ledger,
                                                     Micros unix_time) const {
  const Journals::Entry& entry = ledger.journals().all().at(journal);
  const auto is_silent = [&](const journal::HostName& host) {
    const auto heard = heard_.find({journal, host});
    return heard == heard_.end() || std::abs(unix_time - heard->second.unix_time) > waiting_memory;
  };
  std::vector<journal::HostName> hosts = entry.keeper.roster().names();
  // After a restore, even an only member needs the word of every host.
  const bool misses_host = std::erase_if(hosts, is_silent) > 0 ||
                           entry.keeper.roster().revision.history != ledger.roll_call().history();
  if (hosts.empty() && !is_silent(entry.giver)) hosts.push_back(entry.giver);
  if (hosts.empty() || (hosts.size() == 1 && !misses_host)) return std::nullopt;
  return KeepCopy{journal, {hosts.begin(), hosts.end()}};
}

bool WaitingMembers::has_primary(const KeepCopy& survivors) const {
  return std::ranges::any_of(survivors.hosts, [&](const journal::HostName& host) {
    return heard_.at({survivors.journal, host}).is_primary;
  });
}

bool WaitingMembers::is_asking(SeatBook::Key key, Micros unix_time) const {
  const auto asked = asked_at_.find(key);
  return asked != asked_at_.end() && std::abs(unix_time - asked->second) <= waiting_memory;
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
                                      Micros unix_time) {
  const auto sign_of = [&](SeatBook::Key key) {
    SignOfLife sign{
        .segment = key.segment, .journal = key.journal, .is_asking = waiting.is_asking(key, unix_time)};
    if (const auto entry = ledger.journals().all().find(key.journal);
        entry != ledger.journals().all().end()) {
      sign.has_lost_copy = entry->second.has_lost_copy;
      sign.survivors = waiting.survivors_of(key.journal, ledger, unix_time);
    }
    return sign;
  };
  std::vector<SignOfLife> signs;
  for (const auto& [token, lease] : ledger.leases().active()) {
    if (lease.binding && !lease.seating && lease.sensors.overlaps(sensors))
      signs.push_back({lease.segment, board.heard_at(token), lease.incarnation, lease.sensors});
  }
  for (const SeatBook::Key key : ledger.seats().accounts_for(sensors, ledger.seat_view())) {
    const std::vector<std::uint64_t>& tokens = ledger.seats().accounts().at(key).leases;
    SignOfLife sign = sign_of(key);
    for (const std::uint64_t token : tokens) sign.heard_at = std::max(sign.heard_at, board.heard_at(token));
    if (sign.survivors && waiting.has_primary(*sign.survivors)) sign.heard_at.reset();
    if (tokens.empty()) signs.push_back(sign);
    for (const std::uint64_t token : tokens) {
      sign.incarnation = ledger.leases().find(token)->incarnation;
      sign.sensors = ledger.leases().find(token)->sensors;
      signs.push_back(sign);
    }
  }
  // A restored log has no leases of a journal that has yet to find a primary.
  std::set<SegmentId> segments;
  sensors.for_each([&](SensorId id) { segments.insert(ledger.campus()->sensors[id].segment); });
  for (const SegmentId segment : segments) {
    for (const auto& [key, account] : ledger.seats().accounts_in(segment)) {
      if (SignOfLife sign = sign_of(key); account.leases.empty() && sign.survivors)
        signs.push_back(std::move(sign));
    }
  }
  return signs;
}

}  // namespace grove
