#pragma once

#include <map>

#include "upgrade/format_9/roster.h"

namespace grove::format_9::journal {

// The collector's record of one journal's roster. The first request to follow a roster wins, so the keeper
// needs no clock and watches nobody. It is a pure function of the requests.
class RosterKeeper {
 public:
  // `history` is the one in which the gateway was added, or an earlier one if that is unknown.
  explicit RosterKeeper(HistoryId history = 0) : roster_{.revision = {history}} {}

  RosterAnswer take(const RosterRequest& request, HistoryId history);
  // A person's decision to go on with this host's copy, whatever it lacks.
  void give_up_all_but(const std::vector<HostName>& hosts, HistoryId history);

  const Roster& roster() const { return roster_; }

 private:
  void seek_newest(const RosterRequest& request, HistoryId history);
  void change(const RosterRequest& request);
  void start_afresh(const std::vector<HostName>& members, HistoryId history);

  Roster roster_;
  // After a restore: those who have since said that they know of no later roster.
  std::map<HostName, HistoryId> agreed_;

 public:
  GROVE_FIELDS(roster_, agreed_)
};

}  // namespace grove::format_9::journal
