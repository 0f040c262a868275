#pragma once

#include "clients/client/leap.h"
#include "clients/send/dispatcher.h"
#include "clients/send/survey.h"

namespace grove::send {

// Tells a gap in a replay from a row whose round is far ahead by mistake. Such a row is refused, or else
// saved with the rounds before it left open.
class Leaps {
 public:
  // `whole` says that the survey covers all of the input.
  Leaps(const Campus& campus, const Survey& survey, bool whole, Dispatcher& dispatcher);

  // The first time, a note says why.
  bool refuses(Round round) { return round > dispatcher_.open_round() + longest_ && is_stray(round); }
  // For each round that is opened. It tells the dispatcher which gaps are a replay's.
  void on_round(Round round, Round clock_round);
  // At the end, if a leap is still in doubt or the campus takes no rounds for a replay's unasked.
  void note_doubt(Round clock_round) const;

 private:
  bool is_stray(Round round);
  Round present() const;

  Dispatcher& dispatcher_;
  Round longest_;
  LeapJudge judge_;
  // Most of the file's sensors, and most of the campus's, have a row here or later.
  Round last_of_file_ = 0;
  Round last_of_campus_ = 0;
  bool is_stream_of_most_ = false;
  Round passed_ = 0;
  std::optional<Round> last_refused_;
};

}  // namespace grove::send
