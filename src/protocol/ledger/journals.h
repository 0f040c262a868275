#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/ledger/journal_entry.h"
#include "protocol/ledger/seat_book.h"

namespace grove {

// The gateways' journals: which hosts each has, and its roster. It tells a new host which one to join.
class Journals {
 public:
  static constexpr std::size_t max_hosts = 8;

  using Entry = JournalEntry;

  // If not, it is refused.
  static bool is_within_limits(const HostReport& report);
  // Nothing if take() could change something.
  std::optional<HostAnswer> peek(const HostReport& report, SegmentId segment, const SeatBook& seats,
                                 HistoryId history, Micros unix_time) const;
  HostAnswer take(const HostReport& report, SegmentId segment, SeatBook& seats, HistoryId history,
                  Micros unix_time);
  // False unless the journal has those hosts.
  bool give_up_all_but(JournalId journal, const std::set<journal::HostName>& hosts, HistoryId history);
  // From the log that a restore has replaced.
  void recall(JournalId journal, const Entry& lost);

  const std::map<JournalId, Entry>& all() const { return entries_; }
  // As in a HostAnswer. The report's journal must be known.
  bool has_elder(const HostReport& report, const SeatBook& seats) const;
  // Whether another journal has just been begun for the same sensors, before this one and perhaps through
  // another segment. If both asked for seats, each would get some, and refuse the other's sensors.
  bool has_young_twin(JournalId journal, const SeatBook& seats, Micros unix_time) const;
  // Whether a member is known to have its copy still, so that one which was put aside has no say.
  bool has_live_copy(JournalId journal, const SeatBook& seats, HistoryId history) const;
  // False if the pass is of a copy that a person has given up.
  bool admits(JournalId journal, const Pass& pass) const;

 private:
  // 0 if it is of another log.
  JournalId journal_for(const HostReport& report, SegmentId segment, const SeatBook& seats, HistoryId history,
                        Micros unix_time) const;
  // Another host of its journal, if a restore has undone the news that it has gone to another.
  std::optional<journal::HostName> departed_host(const HostReport& report, SegmentId segment,
                                                 const SeatBook& seats, HistoryId history) const;
  static HostAnswer update(Entry& entry, JournalId journal, const HostReport& report, const SeatBook& seats,
                           HistoryId history);

  std::map<JournalId, Entry> entries_;

 public:
  GROVE_FIELDS(entries_)
};

}  // namespace grove
