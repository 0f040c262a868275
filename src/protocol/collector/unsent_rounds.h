#pragma once

#include <vector>

#include "protocol/ledger/ledger.h"

namespace grove {

// A sender reads every row by its sensor's newest metric. So an edit of that metric may close the rounds that
// the sender has yet to send.
struct UnsentRounds {
  std::vector<SensorId> sensors;  // Their ids before the edit.
  Round first = no_round;         // The earliest round that any of them would lose.
};

// Tries the edit on a copy of the ledger. Only a campus that goes by the clock has senders that trail an
// edit.
UnsentRounds rounds_closed_by(const SetCampus& edit, const Ledger& ledger, Micros unix_time);

}  // namespace grove
