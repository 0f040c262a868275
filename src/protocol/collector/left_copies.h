#pragma once

#include "protocol/ledger/ledger.h"

namespace grove {

// A host that is no member, and for whose word all members wait, since their disks may be old.
struct AwaitedSpare {
  std::vector<SegmentId> segments;  // Its gateway's, with the largest first.
  std::string place;                // Its machine, or else its address.

  GROVE_FIELDS(segments, place)
};

// The copies that hosts have lately reported, so that a retirement gives up no more than is lost.
class LeftCopies {
 public:
  void note(const HostReport& report, Micros unix_time);
  // The furthest one, if it is a spare's that has all that the log has, or that of an only member which waits
  // for a spare.
  std::optional<KeepCopy> furthest_of(JournalId journal, const Ledger& ledger, Micros unix_time) const;
  std::vector<AwaitedSpare> awaited_spares(const Ledger& ledger, Micros unix_time) const;

 private:
  struct Heard {
    Micros unix_time = 0;
    journal::Position end;
    CopyReach reach;
    bool waits = false;
    Micros waits_since = 0;
  };

  std::map<JournalId, std::map<journal::HostName, Heard>> heard_;
};

}  // namespace grove
