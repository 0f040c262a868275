#include "results/aged_campus.h"

namespace grove {
namespace {

class Damage : public testing::TestWithParam<bool> {};

TEST_P(Damage, ThatNobodyMendsIsDroppedWhenDueAndItsMinutesAreCopied) {
  constexpr Round end = 12'000;
  const bool has_extremes = GetParam();
  const Campus campus =
      two_floors(has_extremes ? metric_with_extremes : plain_metric, 2, R"("retention_s": 3600,)");
  LoggedCampus whole(campus, scratch_folder() += "-whole");
  LoggedCampus damaged(campus, scratch_folder() += "-damaged");
  for (LoggedCampus* logged : {&whole, &damaged}) {
    logged->store().drop_final_before(0);
    logged->attach_all();
    report_untidily(*logged, {0, 3000}, 1);
    if (logged == &damaged) damaged.damaged_entry = damaged.view().applied + 2;
    report_untidily(*logged, {3000, 6001}, 1);
    logged->unix_time += second;
    logged->start_chapter();
    report_untidily(*logged, {6001, end}, 1);
  }
  EXPECT_THROW(damaged.store().keep_up(), DamagedEntry);
  EXPECT_EQ(damaged.view().first_round, 0);

  for (LoggedCampus* logged : {&whole, &damaged}) {
    logged->store().drop_final_before(logged->unix_time);
    logged->store().keep_up();
    ASSERT_EQ(logged->view().first_round, 6001);
  }
  EXPECT_GT(damaged.store().droppable_before(), damaged.damaged_entry);
  deliver(damaged, whole);
  deliver(whole, damaged);
  EXPECT_TRUE(damaged.store().history().total(damaged.view(), {0, end}) ==
              true_totals({0, end}, has_extremes));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutExtremes, Damage, testing::Bool());

}  // namespace
}  // namespace grove
