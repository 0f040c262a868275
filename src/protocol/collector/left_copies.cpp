#include "protocol/collector/left_copies.h"

#include <cstdlib>

#include "protocol/brief_absence.h"

namespace grove {
namespace {

bool is_past(Micros heard_at, Micros unix_time) {
  return std::abs(unix_time - heard_at) > brief_absence - second / 2;
}

// Otherwise it could fill cells again that a later copy has delivered, or acknowledge readings for a seat
// that a later copy has handed over.
bool covers_log(const CopyReach& reach, JournalId journal, const Ledger& ledger) {
  const SeatBook& seats = ledger.seats();
  const auto has_serial = [&](SegmentId segment) {
    const auto own = reach.serials.find(segment);
    return seats.accounts().at({segment, journal}).serial <= (own == reach.serials.end() ? 0 : own->second);
  };
  const auto has_lease = [&](const LeaseStanding& standing) {
    const auto own = reach.leases.find(standing.token);
    return own != reach.leases.end() && own->second.covers(standing) &&
           own->second.open_seats <= open_seats_in(ledger.leases().find(standing.token)->seating->seats);
  };
  return !reach.leases.empty() && std::ranges::all_of(seats.segments_of(journal), has_serial) &&
         std::ranges::all_of(seats.open_leases_of(journal, ledger.seat_view()), has_lease);
}

}  // namespace

void LeftCopies::note(const HostReport& report, Micros unix_time) {
  auto& hosts = heard_[report.journal];
  std::erase_if(hosts, [&](const auto& each) { return is_past(each.second.unix_time, unix_time); });
  const bool waits =
      report.is_doubtful && report.copy_end.index > 0 && report.copy_end >= report.roster.committed;
  Heard& heard = hosts[report.host.name];
  heard = {unix_time, report.copy_end, report.reach, waits, heard.waits ? heard.waits_since : unix_time};
}

std::vector<AwaitedSpare> LeftCopies::awaited_spares(const Ledger& ledger, Micros unix_time) const {
  std::vector<AwaitedSpare> spares;
  for (const auto& [journal, hosts] : heard_) {
    const auto lately = [&](const journal::HostName& host) {
      const auto heard = hosts.find(host);
      return heard == hosts.end() || is_past(heard->second.unix_time, unix_time) ? nullptr : &heard->second;
    };
    // Every host is in doubt for a moment at its start.
    const auto has_waited = [&](const journal::HostName& host) {
      const Heard* const heard = lately(host);
      return heard != nullptr && heard->waits && heard->unix_time - heard->waits_since >= 2 * second;
    };
    const auto entry = ledger.journals().all().find(journal);
    if (entry == ledger.journals().all().end()) continue;
    const std::vector<journal::HostName> members = entry->second.keeper.roster().names();
    if (members.empty() || !std::ranges::all_of(members, has_waited) || ledger.seats().is_retired(journal))
      continue;
    const auto own = ledger.seats().segments_of(journal);
    std::vector<SegmentId> segments(own.begin(), own.end());
    std::ranges::sort(segments, {}, [&](SegmentId segment) {
      return std::pair(-std::int64_t{ledger.seats().accounts().at({segment, journal}).wanted.size()},
                       segment);
    });
    for (const journal::HostEntry& host : entry->second.hosts) {
      if (lately(host.name) == nullptr && !segments.empty())
        spares.push_back({segments, host.machine.empty() ? host.address : host.machine});
    }
  }
  return spares;
}

std::optional<KeepCopy> LeftCopies::furthest_of(JournalId journal, const Ledger& ledger,
                                                Micros unix_time) const {
  const auto hosts = heard_.find(journal);
  if (hosts == heard_.end() || ledger.seats().is_retired(journal)) return std::nullopt;
  const Journals::Entry& entry = ledger.journals().all().at(journal);
  const journal::Roster& roster = entry.keeper.roster();
  const auto rank = [&](const auto& each) {
    return std::tuple(!is_past(each.second.unix_time, unix_time), each.second.end, roster.has(each.first));
  };
  const auto& [host, heard] = *std::ranges::max_element(hosts->second, {}, rank);
  if (is_past(heard.unix_time, unix_time) ||
      std::ranges::count(entry.hosts, host, &journal::HostEntry::name) == 0)
    return std::nullopt;
  const bool can_go_on = roster.has(host) ? heard.waits && roster.members.size() == 1 &&
                                                entry.hosts.size() > 1 && roster.allows_service()
                                          : covers_log(heard.reach, journal, ledger);
  return can_go_on ? std::optional(KeepCopy{journal, {host}}) : std::nullopt;
}

}  // namespace grove
