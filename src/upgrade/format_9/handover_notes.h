#pragma once

#include <map>
#include <set>

#include "upgrade/format_9/namesakes.h"
#include "upgrade/format_9/reports.h"

namespace grove::format_9 {

// What gateways report for whoever gets their sensors next: journal/what-a-successor-is-told.md.
class HandoverNotes {
 public:
  bool is_news(const SeatReport& report, SegmentId segment) const;
  void take(const SeatReport& report, SegmentId segment, Micros unix_time);
  void note_retired(JournalId journal, SegmentId segment);
  // Of a retired journal's lease.
  void note_orphans(JournalId journal, const Seats& seats);
  // A successor has been told of them.
  void forget_left_queues(SegmentId segment);
  void forget_writes(const Seats& adopted, const Namesakes& namesakes);
  void forget_writes_of(JournalId journal, const Seats& adopted, const Namesakes& namesakes);

  GROVE_FIELDS(queues_, writes_)

 private:
  struct Writes {
    UnansweredDigests digests;  // A sensor with none is an orphan.
    Micros reported_unix = 0;

    GROVE_FIELDS(digests, reported_unix)
  };

  std::map<SegmentId, std::map<JournalId, BrokerQueue>> queues_;
  std::map<JournalId, Writes> writes_;
};

}  // namespace grove::format_9
