#include "protocol/ledger/declined_rounds.h"

#include <gmock/gmock.h>

namespace grove {
namespace {

TEST(DeclinedRounds, AreOnlyThoseThatTheLeaseLacked) {
  std::vector<RoundRange> late{{1, 3}};
  RoundSet held({0, 5});
  held.add({7, 8});
  add_skipped(late, held, 10);
  add_skipped(late, RoundSet({0, 10}), 12);
  add_skipped(late, RoundSet({0, 20}), 15);
  EXPECT_THAT(late, testing::ElementsAre(RoundRange{1, 3}, RoundRange{5, 7}, RoundRange{8, 12}));
}

TEST(DeclinedRounds, AreForgottenOnlyBeforeAMark) {
  std::vector<RoundRange> late;
  for (Round round = 0; round < max_late_ranges + 2; ++round)
    add_skipped(late, RoundSet({0, 2 * round + 1}), 2 * round + 2);
  ASSERT_EQ(late.size(), max_late_ranges);
  EXPECT_EQ(late[0], (RoundRange{6, 6}));
  EXPECT_EQ(late[1], (RoundRange{7, 8}));
}

}  // namespace
}  // namespace grove
