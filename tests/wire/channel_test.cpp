#include "protocol/wire/channel.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "support/recording_transport.h"

namespace grove {
namespace {

using testing::frame;

constexpr ConnectionId connection = 1;
constexpr std::size_t max_frame_bytes = 1000;

struct ChannelTest : ::testing::Test {
  void receive(const Bytes& bytes, Micros now = 0) {
    channel.receive(bytes, now, [](MessageType, ByteReader&) {});
  }
  // Sends as much as the channel allows for a second, to a peer that reports all of it or none.
  std::size_t bytes_in_a_second(bool reported) {
    for (Micros now = 0; now < second; now += millisecond) {
      while (channel.room(now) > 0)
        channel.send(MessageType::padding, [](ByteWriter& out) { out.raw(Bytes(500)); });
      channel.flush(now);
      const std::uint64_t unreported = channel.written_bytes() - channel.delivered_bytes();
      if (reported && now % (20 * millisecond) == 0) receive(frame(Received{unreported}), now);
    }
    return transport.sent[connection].size();
  }

  // From the last word of a busy peer until it counts as silent.
  Micros time_to_silence(Micros from) {
    channel.expect_traffic(from);
    Micros now = from;
    while (!channel.silent(now)) now = channel.flush(now);
    return now - from;
  }

  testing::RecordingTransport transport;
  Channel channel{transport, connection, 8, max_frame_bytes, 0};
};

TEST(Channel, FramesSurviveAnySplitOfTheStream) {
  EXPECT_TRUE(rc::check([](std::vector<Bytes> bodies) {
    bodies.emplace_back(300, 0xff);
    Bytes stream;
    for (const Bytes& body : bodies) ByteWriter(stream).raw(frame(MessageType::readings, body));

    testing::RecordingTransport transport;
    Channel channel(transport, connection, 8, max_frame_bytes, 0);
    std::vector<Bytes> received;
    for (ByteReader rest(stream); !rest.done();) {
      const auto size = std::min(rest.remaining(), *rc::gen::inRange<std::size_t>(1, 40));
      channel.receive(rest.raw(size), 0, [&](MessageType, ByteReader& in) {
        ByteWriter(received.emplace_back()).raw(in.rest());
      });
    }
    RC_ASSERT(received == bodies);
  }));
}

TEST_F(ChannelTest, RefusesAnOversizedFrameByItsLengthAlone) {
  EXPECT_THROW(receive(testing::encoded(max_frame_bytes + 1)), MalformedInput);
}

TEST_F(ChannelTest, RefusesAReportOfBytesThatWereNeverSent) {
  EXPECT_THROW(receive(frame(Received{1})), MalformedInput);
}

TEST_F(ChannelTest, AFloodOfPingsGetsOneAnswer) {
  for (int count = 0; count < 100; ++count) receive(frame(Ping{}));
  channel.flush(0);
  EXPECT_EQ(transport.take<Received>(connection).size(), 1);
}

TEST_F(ChannelTest, FillsItsLinkButLeavesRoomForHeaders) {
  const std::size_t bytes = bytes_in_a_second(true);
  EXPECT_GT(bytes, 900'000);
  EXPECT_LT(bytes, 980'000);
}

TEST_F(ChannelTest, StopsAtItsWindowWhenThePeerReportsNothing) {
  EXPECT_LT(bytes_in_a_second(false), 160'000);
}

TEST_F(ChannelTest, AQuietPeerBecomesSilentAndThenDeadUnlessItSpeaks) {
  channel.expect_traffic(0);
  Micros now = 0;
  while (!channel.silent(now)) now = channel.flush(now);
  EXPECT_LT(now, 500 * millisecond);
  EXPECT_FALSE(channel.dead(now));
  const Micros look = channel.flush(now);  // At whether the peer's machine has acknowledged the probes.
  EXPECT_FALSE(channel.dead(look));
  EXPECT_EQ(channel.flush(look), now + silence_before_closing);
  EXPECT_TRUE(channel.dead(now + silence_before_closing));

  receive(frame(Received{0}), now);
  EXPECT_FALSE(channel.silent(now));
}

TEST_F(ChannelTest, RepeatsAProbeSoThatOneLostPacketIsNoFailure) {
  time_to_silence(0);
  EXPECT_EQ(transport.take<Ping>(connection).size(), 3);
}

TEST_F(ChannelTest, LongRoundsNeedNoProbesWhileThePeerAnswersAndStillShowItsSilence) {
  channel.set_round_period(second);
  Micros now = 0;
  for (; now < 10 * second; now += 10 * millisecond) {
    if (now % second == 0) channel.expect_traffic(now);
    if (now % second == 50 * millisecond) {
      receive(frame(Received{0}), now);
      channel.expect_more(now);
    }
    channel.flush(now);
  }
  EXPECT_EQ(transport.take<Ping>(connection).size(), 0);
  EXPECT_LT(time_to_silence(now), 1500 * millisecond);
}

TEST_F(ChannelTest, APeerThatWasOnlySlowIsGivenLongerForAWhile) {
  const Micros usual = time_to_silence(0);
  const Micros answered = usual + 20 * millisecond;
  receive(frame(Received{0}), answered);
  EXPECT_GT(time_to_silence(answered), 3 * usual);

  receive(frame(Received{0}), 60 * second);
  receive(frame(Received{0}), 100 * second);
  EXPECT_LT(time_to_silence(100 * second), usual + millisecond);
}

TEST_F(ChannelTest, APeerThatReallyFailedIsGivenNoLonger) {
  const Micros usual = time_to_silence(0);
  receive(frame(Received{0}), 2 * second);
  EXPECT_LT(time_to_silence(2 * second), 3 * usual / 2);
}

}  // namespace
}  // namespace grove
