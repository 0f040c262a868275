#include "protocol/source/supplement_queue.h"

#include <gmock/gmock.h>

namespace grove {
namespace {

const std::array<SourceSensor, 2> sensors{{{.id = 40}, {.id = 41}}};

// What the relay reads of the queue's next message, which the log then takes.
LateReadings deliver(SupplementQueue& queue) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, queue.next_message(1000, sensors, 0).value());
  ByteReader in(bytes);
  auto message = decoded<LateReadings>(in);
  queue.on_state(
      {message.seal, message.first + message.of_gateway.value_or(LateReadings::OfGateway{}).numbers}, true,
      0);
  queue.take_saved();
  return message;
}

TEST(SupplementQueue, EachKindOfAdditionTakesANumber) {
  SupplementQueue queue({});
  queue.add(Addition::reading(5, 0, 1));
  queue.add({{5, 9}, 7, 1, Addition::Kind::repeat});
  queue.add({{5, 6}, 7, 1, Addition::Kind::receipt});
  const LateReadings message = deliver(queue);
  EXPECT_EQ(message.readings.size(), 1);
  EXPECT_THAT(message.of_gateway.value().repeats, ::testing::ElementsAre(Repeat{41, {5, 9}, 7}));
  EXPECT_EQ(message.of_gateway.value().numbers, 3);
  EXPECT_TRUE(queue.empty());
}

TEST(SupplementQueue, NoSealOvertakesAnEarlierAddition) {
  SupplementQueue queue({});
  for (Round round = 900; round > 0; --round) queue.add(Addition::reading(round, 0, 1));
  queue.seal(950);
  for (Round sealed_below = 0; !queue.empty();) {
    const LateReadings message = deliver(queue);
    EXPECT_GE(message.readings.at(0).round, std::exchange(sealed_below, message.seal.below));
  }
  EXPECT_EQ(queue.committed().seal.below, 950);
}

TEST(SupplementQueue, TellsALogThatLacksWhatTheJournalHasForgotten) {
  SupplementQueue queue({.first_supplement = 10});
  queue.on_state({.supplements = 4}, false, 0);
  queue.add(Addition::reading(5, 0, 1));
  const LateReadings message = deliver(queue);
  EXPECT_EQ(message.first, 4);
  EXPECT_TRUE(message.of_gateway.value().has_gap);
  EXPECT_EQ(queue.committed().supplements, 11);
}

}  // namespace
}  // namespace grove
