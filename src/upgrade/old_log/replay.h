#pragma once

#include "upgrade/old_log/ledger.h"

namespace grove::old {

// The collector's state, as entries and checkpoints of formats 1 to 7 give it. Throws MalformedInput.
struct Replay {
  Ledger ledger;
  EntryReader reader;

  // Returns the rest of the checkpoint, which is the sensors' activity.
  ByteView restore(ByteView checkpoint) {
    ByteReader in(checkpoint);
    reader.load(in, ledger.load_checkpoint(in));
    return in.rest();
  }
  LogEntry read(ByteView entry) { return reader.read(entry, ledger.campus().get()); }
};

// Calls visit(const Partial&) for each partial and wave whose readings the command adds.
template <class Visit>
void for_each_added(const Command& command, Visit visit) {
  if (const auto* const partial = std::get_if<Partial>(&command)) {
    visit(*partial);
    for (const Partial& wave : partial->waves) visit(wave);
  }
  if (const auto* const supplement = std::get_if<Supplement>(&command)) {
    for (const Partial& partial : supplement->added()) visit(partial);
  }
}

inline std::span<const Partial> withdrawals_of(const Command& command) {
  const auto* const supplement = std::get_if<Supplement>(&command);
  return supplement != nullptr ? supplement->withdrawals() : std::span<const Partial>();
}

}  // namespace grove::old
