#include "protocol/source/supplement_queue.h"

#include <gmock/gmock.h>

namespace grove {
namespace {

// What the relay reads of the queue's next message, which the log then takes.
LateReadings deliver(SupplementQueue& queue) {
  Bytes bytes;
  ByteWriter out(bytes);
  encode(out, queue.next_message(1000, 0).value());
  ByteReader in(bytes);
  auto message = decoded<LateReadings>(in);
  queue.on_state({.supplements = message.first + message.readings.size() + message.withdrawn.size()}, 0);
  queue.take_saved();
  return message;
}

TEST(SupplementQueue, ACellThatIsAmendedTwiceTakesAMessageEachTime) {
  SupplementQueue queue({});
  queue.add({5, 0, 1});
  for (const std::uint64_t former : {1, 2}) {
    queue.add({5, 0, former, LateReading::Kind::withdrawal});
    queue.add({5, 0, former + 1});
  }
  EXPECT_TRUE(deliver(queue).withdrawn.empty());
  for (const std::uint64_t former : {1, 2}) {
    const LateReadings message = deliver(queue);
    EXPECT_EQ(message.withdrawn.at(0).steps, former);
    EXPECT_EQ(message.readings.at(0).steps, former + 1);
  }
  EXPECT_TRUE(queue.empty());
}

TEST(SupplementQueue, AWithdrawalTravelsWithItsReplacement) {
  SupplementQueue queue({});
  queue.add({0, 1, 7, LateReading::Kind::withdrawal});
  for (Round round = 1; round < 900; ++round) {
    queue.add({round, 0, 1, LateReading::Kind::withdrawal});
    queue.add({round, 0, 2});
  }
  for (std::size_t lone = 1; !queue.empty(); lone = 0) {
    const LateReadings message = deliver(queue);
    EXPECT_EQ(message.withdrawn.size(), message.readings.size() + lone);
  }
}

TEST(SupplementQueue, ARepeatThatIsSentAgainFollowsItsWithdrawal) {
  SupplementQueue queue({});
  queue.add({5, 0, 7, LateReading::Kind::withdrawal});
  queue.add({5, 0, 7, LateReading::Kind::provisional});
  EXPECT_TRUE(deliver(queue).provisional.empty());
  EXPECT_EQ(deliver(queue).provisional.size(), 1);
}

}  // namespace
}  // namespace grove
