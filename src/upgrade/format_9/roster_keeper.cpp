#include "upgrade/format_9/roster_keeper.h"

namespace grove::format_9::journal {

RosterAnswer RosterKeeper::take(const RosterRequest& request, HistoryId history) {
  // A converted spool comes with its first roster.
  if (roster_.revision == Revision{}) roster_ = request.roster;
  if (roster_.revision.history != history) {
    seek_newest(request, history);
  } else if (request.roster.revision == roster_.revision) {
    if (roster_.allows_service()) roster_.committed = std::max(roster_.committed, request.committed);
    if (!request.wanted.empty()) change(request);
  }
  return {request.run, history, roster_};
}

void RosterKeeper::change(const RosterRequest& request) {
  const Roster before = roster_;
  ++roster_.revision.number;
  roster_.committed = std::max(roster_.committed, request.committed);
  roster_.members.clear();
  for (const HostName& host : request.wanted) {
    const Roster::Member* const staying = before.find(host);
    roster_.members.push_back({host, staying != nullptr ? staying->since : roster_.revision});
  }
}

// Each roster shares a member with the next, so one that all its members know as their last has no successor
// in use. A roster without members has none if no host knows of one.
void RosterKeeper::seek_newest(const RosterRequest& request, HistoryId history) {
  if (request.roster.revision > roster_.revision) {
    roster_ = request.roster;
    agreed_.clear();
  }
  const bool is_fresh = request.history == history && request.knows_roster;
  if (!is_fresh || request.roster.revision != roster_.revision) return;
  agreed_[request.host] = history;
  const std::vector<HostName> members = roster_.names();
  const auto has_agreed = [&](const HostName& host) {
    return agreed_.contains(host) && agreed_.at(host) == history;
  };
  if (std::ranges::all_of(members.empty() ? request.hosts : members, has_agreed))
    start_afresh(members, history);
}

// A roster that the log has lost may still be on its way, so nobody counts as having been in all of them.
void RosterKeeper::start_afresh(const std::vector<HostName>& members, HistoryId history) {
  roster_.revision = roster_.revision.next_in(history);
  roster_.members.clear();
  for (const HostName& host : members) roster_.members.push_back({host, roster_.revision});
  agreed_.clear();
}

void RosterKeeper::give_up_all_but(const std::vector<HostName>& hosts, HistoryId history) {
  start_afresh(hosts, history);
  roster_.committed = {};
  roster_.given_up_before = roster_.revision;
}

}  // namespace grove::format_9::journal
