#pragma once

#include "clients/send/dispatcher.h"
#include "clients/send/survey.h"

namespace grove::send {

// Tells a gap in a replay from a row whose round is far ahead by mistake. All the file's sensors would skip
// the rounds on the way, and if they are most of the campus those become final.
class Leaps {
 public:
  // `whole` says that the survey covers all of the input.
  Leaps(const Campus& campus, const Survey& survey, bool whole, const Dispatcher& dispatcher);

  // The first time, a note says why.
  bool refuses(Round round) { return round > dispatcher_.open_round() + longest_ && is_stray(round); }

 private:
  bool is_stray(Round round);

  const Dispatcher& dispatcher_;
  Round longest_;
  Round replayed_through_ = 0;  // Most of the campus has a row here or later.
  std::optional<Round> last_refused_;
};

}  // namespace grove::send
