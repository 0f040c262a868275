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

// A lease whose seal trails at round 8, and that has just sent the rows before `next_round`.
struct RidingSealTest : ::testing::Test {
  RidingSealTest() {
    queue.seal(8);
    queue.on_state({{8, true}}, false, 0);
  }
  std::optional<LateReadings> with_rows(Round next_round, Micros now) {
    return queue.next_message(next_round, sensors, now, next_round);
  }
  std::optional<LateReadings> alone(Round next_round, Micros now) {
    return queue.next_message(next_round, sensors, now);
  }

  SupplementQueue queue{{}};
};

TEST_F(RidingSealTest, GoesOnlyWithItsRowsAndThenNeedsNoOtherMessage) {
  queue.seal_with_rows({10, 9});
  EXPECT_FALSE(alone(10, second));
  EXPECT_FALSE(queue.next_message(10, sensors, second, 9));
  const LateReadings message = with_rows(10, second).value();
  EXPECT_EQ(message.seal.below, 8);
  EXPECT_EQ(message.ride, (Ride{10, 9}));

  queue.on_state({{9, true}}, true, second);
  queue.seal(9);
  EXPECT_FALSE(alone(10, 3 * second));
}

TEST_F(RidingSealTest, GoesAloneIfTheRideHasFailedAndThenRidesAgain) {
  queue.seal_with_rows({10, 9});
  ASSERT_TRUE(with_rows(10, second));
  queue.on_state({{8, true}}, true, 2 * second);
  queue.seal(9);
  const LateReadings message = alone(10, 2500 * millisecond).value();
  EXPECT_EQ(message.seal.below, 9);
  EXPECT_FALSE(message.ride);

  queue.on_state({{9, true}}, true, 2600 * millisecond);
  queue.seal_with_rows({12, 11});
  EXPECT_EQ(with_rows(12, 3 * second).value().ride, (Ride{12, 11}));
}

TEST_F(RidingSealTest, PassesNoAdditionThatStaysBehind) {
  for (int count = 0; count < 1000; ++count) queue.add(Addition::reading(8, 0, 1));
  queue.seal_with_rows({10, 9});
  const LateReadings message = with_rows(10, second).value();
  ASSERT_LT(message.readings.size(), 1000);
  EXPECT_FALSE(message.ride);
}

TEST_F(RidingSealTest, EnquiriesKeepToTheRowsThoughThoseComeALittleEarlyOrLate) {
  Micros now = enquiry_gap;
  for (const Micros jitter : {-50, 50, 100, -100}) {
    EXPECT_EQ(with_rows(10, now).value().ride, (Ride{10, 0}));
    queue.on_state({{8, true}}, true, now);
    EXPECT_FALSE(with_rows(10, now + 2 * second));
    now += enquiry_gap + jitter * millisecond;
    EXPECT_GT(queue.next_due(), now);
  }
}

}  // namespace
}  // namespace grove
