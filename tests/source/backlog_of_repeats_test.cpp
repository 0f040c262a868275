#include <gtest/gtest.h>

#include "protocol/source/supplement_queue.h"

namespace grove {
namespace {

TEST(BacklogOfRepeats, TheSealKeepsUpWithItAndPassesNoneThatIsStillToCome) {
  constexpr Round count = 5000;
  const auto first_of = [](Round number) { return number % 100 == 99 ? number - 90 : number; };
  SupplementQueue queue({});
  for (Round number = 0; number < count; ++number)
    queue.add({{first_of(number), number + 1}, 1, 0, Addition::Kind::repeat});
  queue.seal(count - 10, count);
  const std::vector<SourceSensor> sensors(1);
  for (Round sent = 0; sent < count; queue.take_saved()) {
    const LateReadings message = queue.next_message(count, sensors, 0).value();
    sent += message.of_gateway->numbers;
    Round lowest = count;
    for (Round number = sent; number < count; ++number) lowest = std::min(lowest, first_of(number));
    EXPECT_EQ(message.seal.below, std::min(lowest, count - 10));
    EXPECT_EQ(message.of_gateway->repeated_below, lowest);
    queue.on_state({message.seal, sent}, true, 0);
  }
  EXPECT_TRUE(queue.empty());
}

TEST(BacklogOfRepeats, AValueIsShownByTheTimeThatItIsCalledSaved) {
  constexpr Round count = 1000;
  for (const bool has_seal : {false, true}) {
    SupplementQueue queue({});
    for (Round round = 0; round < count; ++round) {
      queue.add({{round, round + 1}, 1, 0, Addition::Kind::repeat});
      queue.add({{round, round + 1}, 1, 0, Addition::Kind::receipt});
    }
    queue.add({{0, count}, 1, 1, Addition::Kind::repeat});
    if (has_seal) queue.seal(0, count);
    const std::vector<SourceSensor> sensors(2);
    for (Round sent = 0; sent <= 2 * count; queue.take_saved()) {
      const LateReadings message = queue.next_message(count, sensors, 0).value();
      sent += message.of_gateway->numbers;
      EXPECT_GE(message.of_gateway->repeated_below, sent / 2);
      queue.on_state({message.seal, sent}, true, 0);
    }
    EXPECT_TRUE(queue.empty());
  }
}

}  // namespace
}  // namespace grove
