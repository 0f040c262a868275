#include "protocol/collector/change_pace.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

struct ChangePaceTest : ::testing::Test {
  void lose(std::size_t links_down) {
    pace.on_survey();
    pace.on_orders(links_down, now);
  }
  // Returns how long the returning link had to wait.
  Micros regain(std::size_t links_down) {
    const Micros start = now;
    now = pace.want_change(now);
    pace.want_change(now);
    lose(links_down);
    return now - start;
  }

  ChangePace pace;
  Micros now = 100 * second;
};

TEST_F(ChangePaceTest, ACrashLoopWaitsLongerEachTimeUntilACalm) {
  Micros wait = 0;
  for (int crash = 0; crash < 8; ++crash) {
    lose(1);
    wait = regain(0);
  }
  EXPECT_EQ(wait, 2 * second);

  now += 10 * second;
  lose(1);
  EXPECT_EQ(regain(0), 100 * millisecond);
}

TEST_F(ChangePaceTest, RelaysThatReturnInTurnAreEachTakenBackQuickly) {
  lose(10);
  for (std::size_t left = 10; left-- > 0;) EXPECT_EQ(regain(left), 100 * millisecond);
}

}  // namespace
}  // namespace grove
