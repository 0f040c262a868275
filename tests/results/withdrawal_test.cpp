#include "results/two_floors.h"

namespace grove {
namespace {

using testing::ElementsAre;

// Floor 2 has a gateway, and its sensors 3 and 4 have had the value 50 in each round.
class Withdrawals : public testing::Test {
 protected:
  static constexpr Round end = 30'000;

  Withdrawals() {
    logged.attach(0);
    logged.attach(1, 0, true);
    logged.commit({logged.supplement(1, 0, {})});
    for (Round first = 0; first < end; first += 1000)
      report_all(logged, {first, first + 1000}, [](SensorId, Round) { return 50; });
    summarize();
  }

  void summarize() {
    logged.start_chapter();
    logged.commit({});
    logged.store().keep_up();
  }
  Supplement amendment(Round round, const std::vector<LoggedCampus::LateReading>& replacements) {
    Supplement made = logged.supplement(1, 0, replacements);
    made.withdraw(logged.supplement(1, 0, {{4, round, 50}}).partials);
    return made;
  }
  // The count, sum and sum of squares of floor 2.
  std::vector<Uint128> total(const View& view, RoundRange rounds) {
    const CellTotals totals = total_of(view, rounds)[1];
    EXPECT_EQ(totals.sum_squares_carry, 0);
    return {totals.count, totals.sum, totals.sum_squares};
  }

  LoggedCampus logged{two_floors(plain_metric), scratch_folder()};
};

TEST_F(Withdrawals, AReplacedValueLeavesEveryTotalOnce) {
  const View earlier = logged.view();
  const Supplement smaller = amendment(9000, {{4, 9000, 10}});
  logged.commit({smaller, smaller});
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_THAT(total(logged.view(), {9000, 9001}), ElementsAre(2, 60, 2600));
    EXPECT_THAT(total(logged.view(), {0, end}), ElementsAre(2 * end, 100 * end - 40, 5000 * end - 2400));
    EXPECT_THAT(total(earlier, {0, end}), ElementsAre(2 * end, 100 * end, 5000 * end));
    summarize();
  }
  EXPECT_THAT(missing_in(logged.view(), 9000).named, ElementsAre());
}

TEST_F(Withdrawals, AWithdrawnValueIsMissing) {
  logged.commit({amendment(9000, {})});
  summarize();
  EXPECT_THAT(total(logged.view(), {0, end}), ElementsAre(2 * end - 1, 100 * end - 50, 5000 * end - 2500));
  EXPECT_THAT(missing_in(logged.view(), 9000).unnamed, ElementsAre(0, 1));
}

TEST_F(Withdrawals, NothingLeavesASealedRound) {
  logged.commit({logged.supplement(1, 9001, {})});
  logged.commit({amendment(9000, {})});
  EXPECT_THAT(total(logged.view(), {9000, 9001}), ElementsAre(2, 100, 5000));
}

}  // namespace
}  // namespace grove
