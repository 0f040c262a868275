#include "results/recent_changes.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

TEST(RecentChanges, AreExactUntilTheyAreForgottenAndThenTakeInEveryRound) {
  RecentChanges changes(10);
  for (LogIndex index = 11; index <= 11 + RecentChanges::max_ranges; ++index)
    changes.add(index, {index, index + 1});
  EXPECT_EQ(changes.between(11, 14), RoundSet({12, 15}));
  EXPECT_EQ(changes.between(10, 14), RoundSet({0, no_round}));
}

}  // namespace
}  // namespace grove
