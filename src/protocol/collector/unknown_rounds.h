#pragma once

#include "model/moments/round_set.h"

namespace grove {

// The end of rounds that are withheld only until something has been settled, and may then be shown.
inline constexpr Round unsettled_end = no_round - 1;

// Rounds for which the log cannot tell whose the sensors were. No limited token reads them.
struct UnknownRounds {
  // A restore, an override or a bootstrap may have lost an edit that took effect in these, or its date.
  RoundSet after_losses;
  // A release that kept no former tags made edits after these. The group of a series never changes, so they
  // concern only the tags outside it.
  RoundSet before_tag_history;

  bool operator==(const UnknownRounds&) const = default;
  GROVE_FIELDS(after_losses, before_tag_history)
};

}  // namespace grove
