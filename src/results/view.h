#pragma once

#include <algorithm>
#include <memory>
#include <string>

#include "base/errors.h"
#include "base/units.h"
#include "results/timeline.h"

namespace grove {

// The results as of one log entry. Reads through one view agree with each other.
struct View {
  LogIndex applied = 0;
  Round first_round = 0;  // Retention has dropped the rounds before it.
  Round final_below = 0;
  Round reached = 0;                         // No round from it on has a reading.
  std::shared_ptr<const Timeline> timeline;  // Null until the log has a campus.

  const Campus& campus() const { return *timeline->campus; }
  RoundRange final_rounds() const { return {first_round, std::max(first_round, final_below)}; }
  RoundRange open_rounds() const { return {final_rounds().end, std::max(final_rounds().end, reached)}; }
};

class RoundsGone : public UserError {
 public:
  RoundsGone(Round asked, Round first_kept)
      : UserError("retention has dropped round " + std::to_string(asked) + "; the oldest round kept is " +
                  std::to_string(first_kept)) {}
};

}  // namespace grove
