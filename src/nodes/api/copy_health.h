#pragma once

#include <map>
#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

// The segments by the number of copies with which their gateways acknowledge readings, in order.
struct CopyHealth {
  CopyHealth() = default;
  // Only the first `segment_count` are listed.
  CopyHealth(const Ledger& ledger, std::size_t segment_count);

  std::vector<JournalId> journals_of(SegmentId segment) const;

  std::vector<SegmentId> with_one_copy;
  std::vector<SegmentId> with_lost_copy;  // Those of them that have had two.
  std::vector<SegmentId> with_two_copies;
  std::vector<SeatBook::Key> journals;     // Of each segment's gateways, in order.
  std::map<JournalId, std::string> names;  // With their ids, for those that share a segment with another.
};

}  // namespace grove
