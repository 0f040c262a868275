#include "clients/client/refusal_tally.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

TEST(RefusalTally, CountsTheLastTenMinutes) {
  RefusalTally tally;
  tally.add(Verdict::late, 2, "hall");
  EXPECT_EQ(tally.troubles(0).at(0).kind, "sender:refused:late");
  tally.add(Verdict::late, 1, "attic");
  EXPECT_EQ(tally.troubles(100 * second).at(0).amount, 3U);
  const Trouble later = tally.troubles(601 * second).at(0);
  EXPECT_TRUE(later.amount == 1 && later.text == "attic" && later.is_problem);
  EXPECT_TRUE(tally.troubles(701 * second).empty());
  tally.add(Verdict::duplicate, 1, "hall");
  EXPECT_FALSE(tally.troubles(702 * second).at(0).is_problem);
}

}  // namespace
}  // namespace grove
