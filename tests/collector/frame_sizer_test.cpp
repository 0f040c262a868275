#include "protocol/collector/frame_sizer.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

// A large campus whose sources have used up their credit, on busy processors.
constexpr FrameSizer::Measures held_back{.nodes = 20'000,
                                         .is_loaded = true,
                                         .wants_credit = true,
                                         .rounds_per_s = 150,
                                         .peak_rounds_per_s = 150,
                                         .lag = 200 * millisecond,
                                         .window = 128,
                                         .most_window = 512};

class FrameSizerTest : public ::testing::Test {
 protected:
  const Framing& after(Micros time, const FrameSizer::Measures& measures) {
    for (const Micros end = now + time; now < end;) sizer.adjust(measures, now += standing_time);
    return sizer.framing();
  }

  FrameSizer sizer;
  Micros now = second;
};

TEST_F(FrameSizerTest, ALowRateDoesNotKeepFramesShort) {
  // A frame costs the machine 150 ms, and each round in it 4 ms.
  FrameSizer::Measures measures = held_back;
  for (int step = 0; step < 10; ++step) {
    const double stride = sizer.framing().stride;
    measures.rounds_per_s = measures.peak_rounds_per_s = stride / (0.150 + 0.004 * stride);
    after(standing_time, measures);
  }
  EXPECT_EQ(sizer.framing().stride, 128);
  EXPECT_EQ(sizer.least_window(measures.most_window), measures.most_window);
}

TEST_F(FrameSizerTest, FullLinksAloneLengthenFramesButLessThanBusyProcessors) {
  FrameSizer::Measures measures = held_back;
  measures.lag = 0;
  EXPECT_TRUE(after(second, measures).is_convoy);
  EXPECT_EQ(sizer.framing().stride, 32);
  EXPECT_EQ(sizer.least_window(measures.most_window), 256);
}

TEST_F(FrameSizerTest, NoConvoysForACampusThatKeepsUpOrIsSmallOrCrowded) {
  std::array cases{held_back, held_back, held_back, held_back};
  cases[0].wants_credit = false;
  cases[1].is_loaded = false;
  cases[2].nodes = 100;
  cases[3].is_crowd = true;
  for (const FrameSizer::Measures& measures : cases) {
    sizer = {};
    EXPECT_FALSE(after(10 * second, measures).is_convoy);
    EXPECT_EQ(sizer.least_window(measures.most_window), 0);
  }
}

TEST_F(FrameSizerTest, ConvoysOutlastTheQuietBetweenFramesAndThenEnd) {
  const Micros quiet = after(second, held_back).quiet_time();
  FrameSizer::Measures measures = held_back;
  measures.wants_credit = false;
  EXPECT_TRUE(after(quiet, measures).is_convoy);
  EXPECT_FALSE(after(2 * quiet, measures).is_convoy);
}

TEST_F(FrameSizerTest, AWaveringRateLeavesTheStrideAlone) {
  FrameSizer::Measures measures = held_back;
  for (const double rate : {100, 60, 45, 105, 50}) {
    measures.rounds_per_s = measures.peak_rounds_per_s = rate;
    EXPECT_EQ(after(second, measures).stride, 64) << rate;
  }
}

TEST_F(FrameSizerTest, NoRateMakesAPeerQuietForLongOrTheWindowTooLarge) {
  FrameSizer::Measures measures = held_back;
  for (const double rate : {1e6, 150.0, 40.0, 7.0, 2.0, 0.1, 0.0}) {
    measures.rounds_per_s = measures.peak_rounds_per_s = rate;
    EXPECT_LE(after(second, measures).quiet_time(), 3 * second) << rate;
    EXPECT_LE(sizer.least_window(measures.most_window), measures.most_window) << rate;
  }
}

}  // namespace
}  // namespace grove
