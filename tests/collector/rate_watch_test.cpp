#include "protocol/collector/rate_watch.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

using Step = RateWatch::Step;
constexpr Micros quiet_time = second;

TEST(RateWatch, RecordsNewsAtOnceAndPlansWhenItStops) {
  struct Row {
    Micros ms;
    std::uint64_t news_count;
    RateWatch::Step step;
    bool is_settled;
  };
  RateWatch watch;
  for (const Row& row :
       {Row{1000, 0, Step::wait, true}, Row{2000, 1, Step::record, false}, Row{2100, 2, Step::wait, false},
        Row{2500, 2, Step::record, false}, Row{3400, 2, Step::wait, false}, Row{3500, 2, Step::plan, true},
        Row{9000, 2, Step::wait, true}}) {
    EXPECT_EQ(watch.poll(row.news_count, quiet_time, row.ms * millisecond).step, row.step) << row.ms;
    EXPECT_EQ(watch.is_settled(), row.is_settled) << row.ms;
  }
}

TEST(RateWatch, ARestlessLinkPutsThePlanOffOnlyForAWhile) {
  RateWatch watch;
  std::uint64_t news_count = 0;
  for (Micros now = second; now < 5 * second; now += second / 2) {
    ASSERT_EQ(watch.poll(++news_count, quiet_time, now).step, Step::record);
    ASSERT_EQ(watch.poll(news_count, quiet_time, now).step, Step::wait);
  }
  EXPECT_EQ(watch.poll(news_count, quiet_time, 5 * second).step, Step::plan);
}

TEST(RateWatch, ASurveySettlesAllNews) {
  RateWatch watch;
  watch.poll(1, quiet_time, second);
  watch.on_surveyed(2);
  EXPECT_TRUE(watch.is_settled());
  EXPECT_EQ(watch.poll(2, quiet_time, 9 * second).step, Step::wait);
}

}  // namespace
}  // namespace grove
