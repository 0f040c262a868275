#include "gateway/host/uplink.h"

#include <gtest/gtest.h>

#include "gateway/host/errand.h"
#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

using testing::PlainJournal;
using testing::sensor_range;

// The first segment's uplink, in round 100. The test plays its relay, which saves no rows.
struct UplinkTest : ::testing::Test, GatewayRig {
  void run(Micros time) {
    for (const Micros end = elapsed + time; elapsed < end; elapsed += 10 * millisecond) {
      uplink.exchange(now());
      write();
      uplink.transmit(elapsed);
      for (; connected < transport.dialled.size(); ++connected)
        uplink.on_connected(first_dial + connected, transport.dialled[connected], elapsed);
      for (std::size_t index = 0; index < connected && relay_answers; ++index) answer(first_dial + index);
    }
  }
  void answer(ConnectionId connection) {
    const auto reply = [&](const auto& message) {
      uplink.on_bytes(connection, testing::frame(message), elapsed);
    };
    for (const GatewayRequest& request : transport.take<GatewayRequest>(connection))
      reply(GatewayReply{{}, request.number, ask(request.report)});
    for (const Hello& hello : transport.take<Hello>(connection)) {
      const AttachSource request{.attach = hello.attach, .binding = true, .pass = hello.pass};
      reply(Welcome{hello.serial, 0, 1000, 1000, std::get<Grant>(collector.commit(request))});
    }
  }
  Batch batch_of(std::initializer_list<std::string_view> sensors) const {
    Batch batch(*table, now().unix_time);
    for (const std::string_view sensor : sensors) batch.add({sensor, "value", "1", now().unix_time + second});
    batch.can_be_resent = true;
    return batch;
  }
  // Returns how long that has taken.
  Micros finish(Errand& errand) {
    const Micros began = elapsed;
    while (errand.advance(now()) != Errand::Need::nothing) run(10 * millisecond);
    return elapsed - began;
  }

  static constexpr ConnectionId first_dial = testing::RecordingTransport::first_dial;
  testing::RecordingTransport transport;
  std::size_t connected = 0;
  bool relay_answers = true;
  Uplink uplink{0, 0, *host->campus(), *host, transport};
  const std::unique_ptr<SensorTable> table = new_table();
};

struct UnansweredQuestion : UplinkTest {
  UnansweredQuestion() {
    run(100 * millisecond);
    host->membership.ask_again();
    host->review(now());
  }
  // Meanwhile the relay sends only this, if anything.
  bool needs_api_after(Micros time, const Bytes& frame = {}) {
    for (const Micros end = elapsed + time; elapsed < end; elapsed += 10 * millisecond) {
      if (!frame.empty()) uplink.on_bytes(first_dial, frame, elapsed);
      uplink.exchange(now());
      uplink.transmit(elapsed);
    }
    return host->membership.needs_api(elapsed);
  }
};

TEST_F(UnansweredQuestion, TheApiIsSparedWhileTheLeaderIsOnlySlow) {
  const Bytes sign_of_life = testing::frame(CampusReply{});
  EXPECT_FALSE(needs_api_after(2 * second, sign_of_life));
  EXPECT_TRUE(needs_api_after(1200 * millisecond, sign_of_life));
}

TEST_F(UnansweredQuestion, TheApiIsAskedSoonIfTheRelayHasNoWay) {
  EXPECT_TRUE(needs_api_after(300 * millisecond, testing::frame(NoRoute{})));
}

TEST_F(UnansweredQuestion, TheApiIsAskedSoonIfTheRelayIsGone) {
  uplink.on_closed(first_dial, elapsed);
  EXPECT_TRUE(needs_api_after(300 * millisecond));
}

TEST_F(UnansweredQuestion, TheApiIsAskedOnceTheRelayIsSilent) { EXPECT_TRUE(needs_api_after(2 * second)); }

// It keeps only the given sensors. The first has been idle since round 40, and the others have filled every
// round.
struct GivingUp : UplinkTest, ::testing::WithParamInterface<std::vector<SensorId>> {
  GivingUp() {
    settle(1);
    token = settle(0).token();
    for (SensorId id = 0; id < 4; ++id) {
      for (Micros round = 0; round < (id == 0 ? 41 : 102); ++round)
        offer(host->campus()->sensors[id].name, round);
    }
    run(100 * millisecond);
    admission().serve(host->campus(), GetParam(), now());
    settle(1);
    run(3 * second);
  }

  std::uint64_t token = 0;
};

TEST_P(GivingUp, NoRoundIsSealedThatTheNextGatewayIsToFill) {
  EXPECT_EQ(spool().find(token)->seats().front().rounds.end, 41);
  EXPECT_EQ(spool().find(token)->progress().sealed_below, 41);
}

TEST_P(GivingUp, AFullLeaseDoesNotWaitForTheLateness) { EXPECT_TRUE(spool().find(token)->terms().is_closed); }

INSTANTIATE_TEST_SUITE_P(SomeSensors, GivingUp,
                         ::testing::Values(std::vector<SensorId>{1, 2, 3, 4}, std::vector<SensorId>{4}));

// Another gateway has the first sensor, and this one the rest.
struct Merger : UplinkTest {
  Merger() {
    other.serve(1, sensor_range(0, 1));
    run(second + 300 * millisecond);
  }

  PlainJournal other{collector, 7, 0};
};

TEST_F(Merger, AWriteWithOwnSensorsTooIsTakenAsSoonAsTheOtherGatewayHasLetGo) {
  other.want({}).end(1, 90).tell();
  const Batch batch = batch_of({"t.0", "t.1"});
  Errand errand(*host, batch, batch.arrival());
  finish(errand);
  EXPECT_EQ(errand.refusals().first, "");
}

TEST_F(Merger, SuchAWriteWaitsForOneAnswerIfTheOtherKeepsItsSensor) {
  const Batch batch = batch_of({"t.0", "t.1"});
  Errand errand(*host, batch, batch.arrival());
  EXPECT_LT(finish(errand), 100 * millisecond);
  EXPECT_EQ(errand.refusals().count, 1);
}

TEST_F(Merger, WithNoUplinkItDoesNotWait) {
  relay_answers = false;
  run(4 * second);
  const Batch batch = batch_of({"t.0", "t.1"});
  Errand errand(*host, batch, batch.arrival());
  EXPECT_LE(finish(errand), 10 * millisecond);
  EXPECT_EQ(errand.refusals().count, 1);
}

}  // namespace
}  // namespace grove::gateway
