#pragma once

#include <map>
#include <set>

#include "upgrade/format_8/reports.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

// What gateways report for whoever gets their sensors next: journal/what-a-successor-is-told.md.
class HandoverNotes {
 public:
  bool is_news(const SeatReport& report, SegmentId segment) const;
  void take(const SeatReport& report, SegmentId segment, Micros unix_time);
  void note_retired(JournalId journal, SegmentId segment);
  // A successor has been told of them.
  void forget_left_queues(SegmentId segment);
  void expire(Micros unix_time);

  GROVE_FIELDS(queues_, writes_)

 private:
  struct Writes {
    UnansweredDigests digests;
    Micros reported_unix = 0;

    GROVE_FIELDS(digests, reported_unix)
  };

  std::map<SegmentId, std::map<JournalId, BrokerQueue>> queues_;
  std::map<JournalId, Writes> writes_;
};

}  // namespace grove::format_8
