#include "results/view.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

TEST(View, RoundsThatMayBeShownAgainAreNotComplete) {
  const auto complete_end = [](RoundRange hidden) {
    return View{.final_below = 5,
                .hidden = std::make_shared<HiddenRounds>(HiddenRounds{{0, RoundSet(hidden)}})}
        .complete_end(0);
  };
  EXPECT_EQ(complete_end({5, no_round}), no_round);
  EXPECT_EQ(complete_end({5, unsettled_end}), 5);
}

}  // namespace
}  // namespace grove
