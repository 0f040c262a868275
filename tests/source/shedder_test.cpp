#include "protocol/source/shedder.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

constexpr Round buffer_rounds = 1000;
constexpr Round window = 100;

// Its buffer filled, and drained while two rounds came for each that was saved.
Shedder drained_under_overload() {
  Shedder shedder;
  EXPECT_TRUE(shedder.refuses({.buffer_is_full = true, .window = window}));
  for (Round offered = 0; offered < 2 * buffer_rounds; ++offered) {
    shedder.on_settled(offered % 2);
    EXPECT_TRUE(shedder.refuses({.past_credit = buffer_rounds, .window = window}));
  }
  return shedder;
}

TEST(Shedder, WaitsForTheOtherSourcesToDrain) {
  Shedder shedder = drained_under_overload();
  EXPECT_TRUE(shedder.refuses({.buffer_is_empty = true, .past_credit = 2 * buffer_rounds, .window = window}));
  EXPECT_FALSE(shedder.refuses({.buffer_is_empty = true, .past_credit = 2 * window, .window = window}));
}

TEST(Shedder, WaitsOnlyAsLongAgainIfCreditNeverComes) {
  Shedder shedder = drained_under_overload();
  Round refused = 0;
  while (refused < 10 * buffer_rounds &&
         shedder.refuses({.buffer_is_empty = true, .past_credit = no_round, .window = window})) {
    ++refused;
  }
  EXPECT_NEAR(refused, 2 * buffer_rounds, 2);
}

TEST(Shedder, TakesRoundsAgainOnceAnOutageIsOver) {
  Shedder shedder;
  EXPECT_TRUE(shedder.refuses({.buffer_is_full = true, .window = window}));
  shedder.on_settled(3 * window);
  EXPECT_FALSE(shedder.refuses({.past_credit = buffer_rounds, .window = window}));
}

}  // namespace
}  // namespace grove
