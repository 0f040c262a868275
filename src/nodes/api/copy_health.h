#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

// The segments by the number of copies with which their gateways acknowledge readings, in order.
struct CopyHealth {
  CopyHealth() = default;
  // Only the first `segment_count` are listed.
  CopyHealth(const Ledger& ledger, std::size_t segment_count);

  std::vector<SegmentId> with_one_copy;
  std::vector<SegmentId> with_lost_copy;  // Those of them that have had two.
  std::vector<SegmentId> with_two_copies;
  std::map<SegmentId, std::set<JournalId>> journals;  // Of each segment's gateways.
  std::map<JournalId, std::string> names;             // Of those, with their ids.
};

}  // namespace grove
