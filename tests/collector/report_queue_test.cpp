#include "protocol/collector/report_queue.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

GatewayRequest of_host(std::uint64_t proposal, std::uint64_t number, std::uint64_t line) {
  return {{.serial = line}, number, {0, HostReport{.proposal = proposal, .host = {"host"}}}};
}

GatewayRequest of_seats(std::uint64_t line, SensorId sensors) {
  SeatReport report;
  for (SensorId id = 0; id < sensors; ++id) report.wanted.append(id);
  return {{.serial = line}, 1, {0, std::move(report)}};
}

TEST(ReportQueue, AHostThatChangesItsLineKeepsItsPlaceAndIsAnsweredOnTheNewLine) {
  ReportQueue queue;
  queue.add(of_host(1, 5, 10));
  queue.add(of_host(2, 1, 11));
  queue.add(of_host(1, 6, 12));
  queue.add(of_host(1, 6, 13));
  queue.add(of_host(1, 5, 10));
  const std::vector<GatewayRequest> taken = queue.take_for_entry();
  ASSERT_EQ(taken.size(), 2);
  EXPECT_EQ(taken[0].number, 6);
  EXPECT_EQ(taken[0].ticket.serial, 13);
  EXPECT_EQ(taken[1].ticket.serial, 11);
}

TEST(ReportQueue, ALineHasOneReportOfEachKind) {
  ReportQueue queue;
  for (int repeat = 0; repeat < 3; ++repeat) {
    queue.add(of_host(1, 1, 1));
    queue.add(of_seats(1, 4));
    queue.add(of_seats(2, 4));
  }
  EXPECT_EQ(queue.size(), 3);
}

TEST(ReportQueue, EveryHostGetsItsTurnThoughAllAskFasterThanTheyAreAnswered) {
  constexpr std::uint64_t entries = 40;
  constexpr std::uint64_t hosts = entries * ReportQueue::most_per_entry;
  ReportQueue queue;
  std::set<std::uint64_t> answered;
  for (std::uint64_t entry = 0; entry < entries; ++entry) {
    for (std::uint64_t host = 0; host < hosts; ++host) queue.add(of_host(host, entry, entry * hosts + host));
    EXPECT_EQ(queue.size(), hosts);
    const std::vector<GatewayRequest> taken = queue.take_for_entry();
    EXPECT_EQ(taken.size(), ReportQueue::most_per_entry);
    for (const GatewayRequest& request : taken) {
      EXPECT_EQ(request.number, entry);
      answered.insert(std::get<HostReport>(request.report.content).proposal);
    }
  }
  EXPECT_EQ(answered.size(), hosts);
}

TEST(ReportQueue, LargeSegmentsGetAnEntryEach) {
  ReportQueue queue;
  queue.add(of_seats(1, 20'000));
  queue.add(of_seats(2, 20'000));
  EXPECT_EQ(queue.take_for_entry().size(), 1);
  EXPECT_EQ(queue.take_for_entry().size(), 1);
}

}  // namespace
}  // namespace grove
