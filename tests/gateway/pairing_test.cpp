#include <gtest/gtest.h>

#include "support/gateway_rig.h"

// How the hosts of one gateway find each other, and part.
namespace grove::gateway {
namespace {

// The primary of a journal that has nothing, on a reserve that lacks inputs.
struct PairingTest : ::testing::Test, GatewayRig {
  PairingTest() {
    settings.lacks_inputs = true;
    disk = {};
    restart();
  }

  HostAnswer send(const HostReport& report, SegmentId segment) {
    return std::get<HostAnswer>(
        std::get<GatewayAnswer>(collector.commit(GatewayReport{segment, report})).content);
  }
};

TEST_F(PairingTest, AHostWithNothingFindsItsPartnerInAnySegment) {
  constexpr JournalId partners = 777;
  const SegmentId other = *host->segments().rbegin();
  SensorSet sensors;
  sensors.append(host->campus()->segments[other].sensors.front());
  send({0, partners, settings.gateway, 1, {"partner"}}, other);
  testing::PlainJournal(collector, partners, other).serve(1, sensors);
  for (int count = 0; count < 60 && host->membership.record().journal != partners; ++count) {
    elapsed += second;
    collector.now = now().unix_time;
    host->review(now());
    if (const auto question = host->membership.question()) {
      const GatewayReport report{host->asking_segment(), question->report};
      host->hear(question->number, std::get<GatewayAnswer>(collector.commit(report)), now());
    }
  }
  EXPECT_EQ(host->membership.record().journal, partners);
}

// Its request for a second member may yet be granted, and that member would wait for it.
TEST_F(PairingTest, APrimaryWithASpareStaysUntilItsGoodbyeIsAnswered) {
  send({disk.record.journal, 7, settings.gateway, 1, {"spare"}}, 0);
  host->membership.ask_again();
  write();
  host->hand_over();
  for (int count = 0; count < 10; ++count) {
    elapsed += second;
    host->review(now());
  }
  EXPECT_FALSE(host->has_left(now()));
  answer_host();
  EXPECT_TRUE(host->has_left(now()));
}

}  // namespace
}  // namespace grove::gateway
