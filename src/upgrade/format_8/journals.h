#pragma once

#include <map>
#include <string>
#include <vector>

#include "upgrade/format_8/seat_book.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

// The gateways' journals: which hosts each has, and its roster. It tells a new host which one to join.
class Journals {
 public:
  static constexpr std::size_t max_hosts = 8;

  struct Entry {
    std::string gateway;  // These two are as in its primary's last HostReport.
    std::uint64_t sensors_digest = 0;
    Micros begun_unix = 0;  // It is 0 once its last member has left.
    std::vector<journal::HostEntry> hosts;
    journal::RosterKeeper keeper;
    bool has_lost_copy = false;  // A member was dropped, has not said goodbye, and has no successor.
    // A primary that has left the journal to a member which has yet to lead. Its copy may be the last.
    journal::HostName giver;

    GROVE_FIELDS(gateway, sensors_digest, begun_unix, hosts, keeper, has_lost_copy, giver)
  };

  // If not, it is refused.
  static bool is_within_limits(const HostReport& report);
  void take(const HostReport& report, SegmentId segment, SeatBook& seats, HistoryId history,
            Micros unix_time);
  // False unless the journal has those hosts.
  bool give_up_all_but(JournalId journal, const std::set<journal::HostName>& hosts, HistoryId history);

  const std::map<JournalId, Entry>& all() const { return entries_; }
  // False if the pass is of a copy that a person has given up.
  bool admits(JournalId journal, const Pass& pass) const;

 private:
  // 0 if it is of another log.
  JournalId journal_for(const HostReport& report, SegmentId segment, const SeatBook& seats, HistoryId history,
                        Micros unix_time) const;
  // Another host of its journal, if a restore has undone the news that it has gone to another.
  std::optional<journal::HostName> departed_host(const HostReport& report, SegmentId segment,
                                                 const SeatBook& seats, HistoryId history) const;
  static void update(Entry& entry, JournalId journal, const HostReport& report, const SeatBook& seats,
                     HistoryId history);

  std::map<JournalId, Entry> entries_;

 public:
  GROVE_FIELDS(entries_)
};

}  // namespace grove::format_8
