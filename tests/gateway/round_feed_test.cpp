#include "gateway/admission/round_feed.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

// The feed of the first segment's lease. The test plays its relay.
class FeedRig final : public GatewayRig, FeedListener {
 public:
  explicit FeedRig(const Campus& campus = two_floors_with(second)) : GatewayRig({}, campus) { settle(0); }

  void attach(Round window = 1000) {
    transport_ = {};
    feed = std::make_unique<RoundFeed>(lease(), spool(),
                                       Pass{admission().seats.history().value(), host->role().roster}, second,
                                       static_cast<FeedListener&>(*this), transport_);
    poll();
    feed->source().on_connected(connection, transport_.dialled.back(), elapsed);
    poll();
    const Hello hello = transport_.take<Hello>(connection).at(0);
    const AttachSource request{.attach = hello.attach, .binding = true, .pass = hello.pass};
    hear(Welcome{hello.serial, 0, window, window, std::get<Grant>(collector.commit(request))});
  }
  template <class Message>
  void hear(const Message& message) {
    feed->source().on_bytes(connection, testing::frame(message), elapsed);
    poll();
    feed->take_verdicts(lease());
  }
  // Passes the rows before `ended`, and hears that they are saved.
  void deliver(Round ended) {
    feed->pass_and_seal(lease(), {.ended = ended, .sealable = ended}, elapsed);
    write();
    feed->feed_source(lease());
    poll();
    hear(Progress{ended, 1000});
    spool().flush();
    write();
  }

  void poll() { feed->source().poll(elapsed += 25 * millisecond); }
  std::vector<LateReadings> sent_supplements() { return transport_.take<LateReadings>(connection); }

  SpooledLease& lease() const { return spool().leases_in(0).front(); }

  std::vector<std::pair<Round, Verdict>> verdicts;

 private:
  static constexpr ConnectionId connection = testing::RecordingTransport::first_dial;

  void on_answered(const SpooledLease& /*lease*/, const RowStore::Slice& readings, Verdict verdict) override {
    readings.for_each([&](Round row, std::uint32_t, std::uint64_t) {
      verdicts.emplace_back(row - readings.strip.shift, verdict);
    });
  }
  void on_answered(const SpooledLease& /*lease*/, std::span<const Addition> additions,
                   Verdict verdict) override {
    for (const Addition& each : additions) verdicts.emplace_back(each.rounds.first, verdict);
  }

  testing::RecordingTransport transport_;

 public:
  std::unique_ptr<RoundFeed> feed;
};

TEST(RoundFeed, SendsNothingBeforeItIsCommitted) {
  FeedRig rig;
  rig.attach();
  rig.offer("t.0", 40);
  rig.feed->pass_and_seal(rig.lease(), {.ended = 50}, 0);
  rig.feed->feed_source(rig.lease());
  EXPECT_TRUE(rig.feed->source().settled());
  rig.write();
  rig.feed->feed_source(rig.lease());
  EXPECT_FALSE(rig.feed->source().settled());
}

TEST(RoundFeed, NoPromisePassesAWaveOrASupplementThatHasYetToGo) {
  for (const Micros late : {10, 85}) {
    FeedRig rig;
    rig.attach();
    rig.spool().advance(rig.lease(), {.passed_below = 90});
    rig.offer("t.0", late);
    ASSERT_EQ(rig.lease().additions().size(), late == 10 ? 1 : 0);
    rig.feed->pass_and_seal(rig.lease(), {.ended = 90, .sealable = 88}, 0);
    EXPECT_EQ(rig.lease().progress().sealed_below, 88);
    EXPECT_EQ(rig.lease().progress().promised_below, late);
  }
}

TEST(RoundFeed, OnlyASealThatRidesWithItsRowPassesAWave) {
  FeedRig rig;
  rig.attach();
  rig.hear(LateAnswer{true, {rig.sent_supplements().at(0).seal}});
  const auto pass = [&](Round ended, Round sealable) {
    rig.elapsed += 10 * second;
    rig.feed->pass_and_seal(rig.lease(), {.ended = ended, .quiet = ended, .sealable = sealable}, rig.elapsed);
    rig.write();
    rig.feed->feed_source(rig.lease());
    rig.poll();
    return rig.sent_supplements().at(0);
  };
  rig.hear(LateAnswer{true, {pass(90, 80).seal}});
  rig.hear(Progress{90, 1000});
  rig.offer("t.0", 85);

  const LateReadings message = pass(91, 88);
  EXPECT_EQ(message.seal.below, 85);
  EXPECT_EQ(message.ride, (Ride{91, 88}));
  rig.hear(Progress{91, 1000});
  rig.feed->pass_and_seal(rig.lease(), {.ended = 91, .sealable = 88}, rig.elapsed);
  EXPECT_EQ(rig.lease().progress().promised_below, 88);
}

TEST(RoundFeed, SealsFullRoundsWithoutWaitingForTheLateness) {
  FeedRig rig;
  rig.attach();
  for (const char* sensor : {"t.0", "t.1", "t.2"}) rig.offer(sensor, 0), rig.offer(sensor, 1);
  rig.offer("lobby", 0);
  rig.feed->pass_and_seal(rig.lease(), {.ended = 2}, 0);
  EXPECT_EQ(rig.lease().progress().sealed_below, 1);
}

TEST(RoundFeed, AfterARestoreTellsOnlyOfReadingsThatAreNewOrHaveLostTheirRounds) {
  FeedRig rig;
  rig.attach();
  rig.offer("t.0", 20), rig.offer("t.0", 40), rig.offer("t.0", 60);
  rig.deliver(50);
  EXPECT_THAT(std::exchange(rig.verdicts, {}),
              ElementsAre(Pair(20, Verdict::saved), Pair(40, Verdict::saved)));

  rig.collector.restore(testing::LedgerRig(rig.host->campus()).checkpoint());
  testing::Holder other = rig.collector.claim(1, 0, 4);
  rig.collector.ask(other, {30, 30});
  rig.exchange(0);
  rig.host->membership.ask_again();
  rig.settle(0);
  rig.attach();
  rig.deliver(70);
  EXPECT_THAT(rig.verdicts, ElementsAre(Pair(20, Verdict::late), Pair(60, Verdict::saved)));
}

TEST(RoundFeed, SensorsThatShareAStripGetVerdictsOfTheirOwn) {
  FeedRig rig;
  rig.attach();
  rig.spool().add_sheet(rig.lease(), {20, 21}, std::array<std::uint32_t, 4>{0, 1, 2, 3},
                        std::array<std::uint64_t, 4>{5, 6, 7, 8});
  rig.write();
  rig.collector.restore(testing::LedgerRig(rig.host->campus()).checkpoint());
  // Other sources have gone past round 20 for the second sensor, and only to round 10 for the rest.
  for (const SensorId sensor : {0, 1, 2, 3}) {
    testing::Holder other = rig.collector.claim(1 + sensor, sensor, sensor + 1);
    const Round reached = sensor == 1 ? 30 : 10;
    rig.collector.ask(other, {reached, reached});
  }
  rig.exchange(0);
  rig.host->membership.ask_again();
  rig.settle(0);
  rig.attach();
  ASSERT_TRUE(rig.feed->source().attached());
  rig.deliver(70);
  EXPECT_THAT(rig.verdicts, ElementsAre(Pair(20, Verdict::saved), Pair(20, Verdict::late),
                                        Pair(20, Verdict::saved), Pair(20, Verdict::saved)));
}

TEST(RoundFeed, FewWideRowsPassWithoutCreditHoweverSparseTheyAre) {
  FeedRig rig(parse_campus(R"({"round_ms": 1, "collector": "c", "relays": ["r"],
    "metrics": [{"name": "t", "unit": "degC", "min": 0, "max": 100, "resolution": 1}],
    "links": [{"a": "r", "b": "c", "mbps": 100}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 100,
                  "sensors": [{"name": "s", "metric": "t", "count": 3000}]}]})"));
  rig.attach(16);
  constexpr Round gap = 100;
  for (Round row = 1; row <= 1000; ++row) ASSERT_TRUE(rig.spool().add({&rig.lease(), 0}, row * gap, 7));
  rig.feed->pass_and_seal(rig.lease(), {.ended = 1001 * gap}, 0);
  EXPECT_GT(rig.lease().progress().passed_below, gap);
  EXPECT_LT(rig.lease().progress().passed_below, 100 * gap);
}

}  // namespace
}  // namespace grove::gateway
