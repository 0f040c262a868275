#pragma once

#include <string>
#include <vector>

#include "upgrade/format_9/revision.h"

// The words of docs/dev/journal.md.
namespace grove::format_9::journal {

using HostName = std::string;
// Drawn anew at each start of a host's process.
using Run = std::uint64_t;

// One primary's time in office.
struct Term {
  Revision roster;
  std::uint64_t turn = 0;
  Run run = 0;  // So that no two terms are equal, whatever a disk forgets.

  auto operator<=>(const Term&) const = default;
  GROVE_FIELDS(roster, turn, run)
};

// Names a record, and with it all that precede it. Indexes start at 1.
struct Position {
  Term term;
  LogIndex index = 0;

  auto operator<=>(const Position&) const = default;
  GROVE_FIELDS(term, index)
};

// The hosts that must all sync a record before it is committed.
struct Roster {
  struct Member {
    HostName host;
    Revision since;  // It has been in every roster from this one on.

    GROVE_FIELDS(host, since)
  };

  Revision revision;
  std::vector<Member> members;  // In the order of their names.
  // No copy that ends before this is current. Nothing is acknowledged under a roster that lacks it.
  Position committed;
  // A person has given up whatever was committed under earlier rosters and is on no member.
  Revision given_up_before;

  const Member* find(const HostName& host) const {
    const auto found = std::ranges::find(members, host, &Member::host);
    return found == members.end() ? nullptr : &*found;
  }
  bool has(const HostName& host) const { return find(host) != nullptr; }
  std::vector<HostName> names() const {
    std::vector<HostName> names(members.size());
    std::ranges::transform(members, names.begin(), &Member::host);
    return names;
  }
  bool allows_service() const { return committed.index > 0; }
  GROVE_FIELDS(revision, members, committed, given_up_before)
};

// From a host to the keeper. Both messages may be lost, repeated or late.
struct RosterRequest {
  HostName host;
  Run run = 0;
  HistoryId history = 0;  // The newest that it has heard of.
  Roster roster;
  bool knows_roster = false;    // If not, that roster may be from an old disk.
  std::vector<HostName> hosts;  // All of the gateway's.
  Position committed;
  std::vector<HostName> wanted;  // The members of the next roster, in order, if it wants one.

  GROVE_FIELDS(host, run, history, roster, knows_roster, hosts, committed, wanted)
};

struct RosterAnswer {
  Run run = 0;  // Of the request.
  HistoryId history = 0;
  Roster roster;  // Sure to be the newest only if it is of that history.

  GROVE_FIELDS(run, history, roster)
};

}  // namespace grove::format_9::journal
