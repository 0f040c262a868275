#include "protocol/mesh/use_meter.h"

#include <gmock/gmock.h>

#include "support/recording_transport.h"

namespace grove {
namespace {

constexpr Micros step = 100 * millisecond;

struct UseMeterTest : ::testing::Test {
  UseMeterTest() {
    const Neighbour neighbour{2, {Peer::Role::relay, "2"}, 1};
    links.set_neighbours({neighbour}, now);
    links.on_connected(2, neighbour.peer, now);
  }
  void send_for(Micros time, std::size_t bytes_per_step) {
    Channel& channel = *links[0].channel;
    for (const Micros end = now + time; now < end; now += step) {
      if (auto news = meter.report(1, links, now)) reports.push_back(*news);
      if (bytes_per_step == 0) continue;
      channel.send(MessageType::partial, [&](ByteWriter& out) { out.raw(Bytes(bytes_per_step)); });
      channel.flush(now);
    }
  }

  Micros now = 0;
  testing::RecordingTransport transport;
  LinkSet links{1, transport};
  UseMeter meter;
  std::vector<UseNews> reports;
};

TEST_F(UseMeterTest, ASteadyLoadIsToldOnceAndSoIsItsEnd) {
  send_for(600 * second, 1000);
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].links.at(0).data_bytes_per_s, 10 * (1000 + 3));
  EXPECT_NEAR(reports[0].links.at(0).wire_bytes_per_s, 10 * (1003 + 88), 10);
  send_for(600 * second, 0);
  ASSERT_EQ(reports.size(), 2);
  EXPECT_TRUE(reports[1].links.empty());
}

TEST_F(UseMeterTest, ARestlessLoadIsToldSeldom) {
  for (int turn = 0; turn < 200; ++turn) send_for(UseMeter::shortest_sample, turn % 2 == 0 ? 1200 : 10);
  EXPECT_LE(reports.size(), now / UseMeter::mean_report_gap + UseMeter::reports_in_burst + 1);
  EXPECT_GT(reports.size(), UseMeter::reports_in_burst);
}

TEST_F(UseMeterTest, ALeapAndAFullLinkAreToldAtOnceAfterARestlessTime) {
  for (int turn = 0; turn < 8; ++turn) send_for(UseMeter::shortest_sample, turn % 2 == 0 ? 1200 : 10);
  // From 85% to 95% is no leap.
  for (const double load : {0.5, 0.85, 0.85, 0.95, 0.0}) {
    const auto bytes_per_step = static_cast<std::size_t>(load * 1e6 / 8 / 10 * 0.94);  // The rest is headers.
    for (Micros time = 0; time <= 2 * UseMeter::shortest_sample; time += step) {
      meter.count_segment(0, 1, bytes_per_step, {});
      send_for(step, 0);
    }
    const std::vector<LinkUse>& told = reports.back().segments;
    EXPECT_NEAR(told.empty() ? 0 : static_cast<double>(told[0].wire_bytes_per_s) * 8 / 1e6, load, 0.04);
  }
}

// The highest verdict in that time.
int verdict_after(LossGauge& gauge, PacketCounts per_sample, Micros time, Micros& now) {
  int highest = 0;
  for (const Micros end = now + time; now < end; now += UseMeter::shortest_sample) {
    gauge.add(per_sample, now);
    highest = std::max<int>(highest, gauge.percent(now));
  }
  return highest;
}

TEST(LossGauge, NamesHeavyLossOnABusyLinkAndOnAnIdleOneUntilItEnds) {
  for (const PacketCounts counts : {PacketCounts{1000, 250}, PacketCounts{4, 1}}) {
    LossGauge gauge;
    Micros now = 0;
    EXPECT_EQ(verdict_after(gauge, counts, 33 * second, now), 25);
    verdict_after(gauge, {counts.sent, 0}, 30 * second, now);
    EXPECT_EQ(gauge.percent(now), 0);
  }
}

TEST(LossGauge, PassesOverLightLossAndBlipsAndNeedlessResends) {
  LossGauge gauge;
  Micros now = 0;
  EXPECT_EQ(verdict_after(gauge, {100, 3}, 600 * second, now), 0);
  for (int turn = 0; turn < 10; ++turn) {
    EXPECT_EQ(verdict_after(gauge, {1, 0}, 60 * second, now), 0);
    EXPECT_EQ(verdict_after(gauge, {6, 5}, UseMeter::shortest_sample, now), 0);
  }
  for (int turn = 0; turn < 50; ++turn) {
    EXPECT_EQ(verdict_after(gauge, {4, 2}, UseMeter::shortest_sample, now), 0);
    EXPECT_EQ(verdict_after(gauge, {4, -2}, UseMeter::shortest_sample, now), 0);
  }
}

TEST_F(UseMeterTest, RepeatsAReportThatMayBeLost) {
  send_for(60 * second, 1000);
  meter.repeat();
  send_for(60 * second, 1000);
  EXPECT_EQ(reports.size(), 2);
}

}  // namespace
}  // namespace grove
