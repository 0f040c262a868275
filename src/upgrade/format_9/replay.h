#pragma once

#include "upgrade/format_9/activity.h"
#include "upgrade/format_9/forks.h"
#include "upgrade/format_9/repeat_book.h"
#include "upgrade/format_9/tag_history.h"
#include "upgrade/format_9/token_list.h"

// The rules by which 0.9.0 applied its log. They decide what counted, so they never change.
namespace grove::format_9 {

// The collector's state. Throws MalformedInput.
struct Replay {
  // What an entry has added to the results.
  struct Applied {
    Micros unix_time = 0;
    Round final_below = 0;          // Before the entry.
    std::vector<Partial> partials;  // Each comes after its waves.
    std::vector<Repeat> repeats;
  };

  // With no checkpoint it begins at the log's start.
  explicit Replay(ByteView checkpoint = {});

  Applied apply(ByteView bytes);
  // Byte for byte as 0.9.0 would have written it.
  Bytes checkpoint() const;

  // Null until the first entry.
  const Campus* campus() const { return ledger.campus().get(); }
  RoundClock clock() const { return ledger.clock(); }
  // As the store wants it.
  Round present(Micros unix_time) const;

  Ledger ledger;
  EntryReader reader;
  Activity activity;
  TokenList tokens;
  TagHistory tags;
  std::vector<Fork> forks;
  RepeatBook repeats;
};

}  // namespace grove::format_9
