#include <sys/socket.h>

#include <array>

#include "io/net/socket.h"
#include "net/test_network.h"

namespace grove {
namespace {

constexpr std::size_t record_bytes = 16'384;
constexpr Micros hour = 3600 * second;

// The test stands between the two ends, and passes the sender's bytes on piece by piece.
class GatheringTest : public NetworkTest {
 protected:
  void SetUp() override {
    outward_ = sender_.transport.dial(relay);
    ASSERT_TRUE(run_until([&] {
      if (!near_) near_ = Descriptor(accept4(middle_.get(), nullptr, nullptr, SOCK_NONBLOCK));
      pass_on(near_, far_, SIZE_MAX);
      pass_on(far_, near_, SIZE_MAX);
      return !receiver.peers.empty();
    }));
  }

  void send(std::size_t bytes) { sender_.transport.send(outward_, Bytes(bytes, 'x')); }
  void deliver(std::size_t bytes) {
    ASSERT_TRUE(run_until([&] { return (bytes -= pass_on(near_, far_, bytes)) == 0; }));
    run_for(20 * millisecond);
  }
  bool deliver_until(std::size_t total) {
    return run_until([&] {
      pass_on(near_, far_, SIZE_MAX);
      return received() >= total;
    });
  }
  void hang_up() { far_ = {}; }
  std::size_t received() { return receiver.received[receiver.peers.begin()->first].size(); }

  Recorder receiver{loop, listening()};

 private:
  static std::size_t pass_on(const Descriptor& from, const Descriptor& to, std::size_t most) {
    std::array<char, 4096> bytes{};
    const ssize_t size = recv(from.get(), bytes.data(), std::min(most, bytes.size()), MSG_PEEK);
    const ssize_t sent = size > 0 ? ::send(to.get(), bytes.data(), size, MSG_NOSIGNAL) : 0;
    return sent > 0 ? recv(from.get(), bytes.data(), sent, 0) : 0;
  }

  Descriptor middle_ = start_listening({"127.0.0.1"});
  Descriptor near_;
  Descriptor far_ =
      start_connecting(resolve({"127.0.0.1", receiver.transport.listening_port()}).get().front(), {});
  Recorder sender_{loop, dialling(local_port(middle_))};
  ConnectionId outward_ = 0;
};

TEST_F(GatheringTest, WithoutItEachRecordIsReadOnceItIsWhole) {
  send(3 * record_bytes);
  deliver(2000);
  deliver(record_bytes);
  EXPECT_TRUE(run_until([&] { return received() == record_bytes; }));
}

TEST_F(GatheringTest, WholeRecordsWaitUntilManyBytesHaveCome) {
  receiver.transport.set_gathering_time(hour);
  send(10 * record_bytes);
  deliver(2000);
  deliver(2 * record_bytes);
  EXPECT_EQ(received(), 0);
  EXPECT_TRUE(deliver_until(3 * record_bytes));
}

TEST_F(GatheringTest, TheEndOfAWriteIsReadWhenTheTimeIsUp) {
  receiver.transport.set_gathering_time(100 * millisecond);
  send(2 * record_bytes);
  deliver(2000);
  EXPECT_TRUE(deliver_until(2 * record_bytes));
}

TEST_F(GatheringTest, ARecordThatTakesLongerIsStillRead) {
  receiver.transport.set_gathering_time(millisecond);
  send(record_bytes);
  deliver(2000);
  deliver(2000);
  EXPECT_TRUE(deliver_until(record_bytes));
}

TEST_F(GatheringTest, AShortWriteDoesNotWait) {
  receiver.transport.set_gathering_time(hour);
  send(100);
  EXPECT_TRUE(deliver_until(100));
}

TEST_F(GatheringTest, WhatHasGatheredIsReadBeforeTheEnd) {
  receiver.transport.set_gathering_time(hour);
  send(3 * record_bytes);
  deliver(2000);
  deliver(record_bytes);
  hang_up();
  EXPECT_TRUE(run_until([&] { return !receiver.closed.empty(); }));
  EXPECT_EQ(received(), record_bytes);
}

}  // namespace
}  // namespace grove
