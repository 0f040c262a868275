#pragma once

#include "gateway/spool/spool.h"
#include "protocol/seats/reports.h"

// A journal keeps a note of the delivered readings that it has dropped. A restored log compares that with
// what it has, so that no round becomes final without them unnoticed.
namespace grove::gateway {

// Nothing for a log of another founding, which has begun with nothing on purpose.
Forgotten forgotten_in(const Spool& spool, SegmentId segment, Micros founded_unix);

// The first record that the copy had when the starts were last noted, or 1.
std::uint64_t first_noted_record(const Spool& spool);
// The copy begins at this record, and has each lease's cargo from these marks on.
void note_cargo_starts(Spool& spool, std::uint64_t first_record,
                       const std::map<std::uint64_t, CargoMark>& starts);
// Drops a delivered lease from the spool, and notes that.
void forget_lease(Spool& spool, SpooledLease& lease);

}  // namespace grove::gateway
