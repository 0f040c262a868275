#pragma once

#include "protocol/collector/trouble_board.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// What is known of the holder of a binding lease, before a person gives it up.
struct SignOfLife {
  SegmentId segment = 0;
  std::optional<Micros> heard_at;  // If that was lately, and it does not wait for another member.
  std::uint64_t incarnation = 0;
  SensorSet sensors;
  bool has_lost_copy = false;  // Its journal goes on without it.
  // For the one member of its journal that is in touch, and waits for another.
  std::optional<KeepCopy> survivor;
};

// Members of journals that have lately said that they cannot go on.
class WaitingMembers {
 public:
  void note(const HostReport& report, const Journals& journals, Micros unix_time);
  std::optional<KeepCopy> sole_one_of(JournalId journal, const Ledger& ledger, Micros unix_time) const;
  bool is_primary(const KeepCopy& member) const {
    return heard_.at({member.journal, member.host}).is_primary;
  }

 private:
  struct Heard {
    Micros unix_time = 0;
    bool is_primary = false;
  };

  std::map<std::pair<JournalId, journal::HostName>, Heard> heard_;
};

// One for each binding lease that a retirement of these sensors would end.
std::vector<SignOfLife> signs_of_life(const SensorSet& sensors, const Ledger& ledger,
                                      const TroubleBoard& board, const WaitingMembers& waiting,
                                      Micros unix_time);

}  // namespace grove
