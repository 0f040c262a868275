#pragma once

#include <string>
#include <vector>

#include "upgrade/format_9/host_entry.h"
#include "upgrade/format_9/roster_keeper.h"

namespace grove::format_9 {

// What the log has of a gateway's journal, beside its seats.
struct JournalEntry {
  std::string gateway;  // These two are as in its primary's last HostReport.
  std::uint64_t sensors_digest = 0;
  Micros begun_unix = 0;  // It is 0 once its last member has left.
  std::vector<journal::HostEntry> hosts;
  journal::RosterKeeper keeper{0};
  bool has_lost_copy = false;  // A member was dropped, has not said goodbye, and has no successor.
  // A primary that has left the journal to a member which has yet to lead. Its copy may be the last.
  journal::HostName giver;

  GROVE_FIELDS(gateway, sensors_digest, begun_unix, hosts, keeper, has_lost_copy, giver)
};

}  // namespace grove::format_9
