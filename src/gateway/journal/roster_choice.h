#pragma once

#include "gateway/journal/primary.h"

namespace grove::journal {

// Which members a primary wants: itself and one backup, or itself alone if no other host keeps up.
// A spare joins before a missing member is dropped, so that the copies never fall from two to one by choice.
class RosterChoice {
 public:
  explicit RosterChoice(HostName self) : self_(std::move(self)) {}

  // In order. Call it at every poll, since it times absences.
  std::vector<HostName> wanted(const Roster& roster, const Primary& primary, const OtherHosts& others,
                               Micros now);

 private:
  HostName self_;
  std::map<HostName, Micros> absent_since_;
};

}  // namespace grove::journal
