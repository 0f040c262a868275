#include <gmock/gmock.h>
#include <grove/client.h>

#include <cmath>
#include <cstdlib>
#include <thread>
#include <tuple>

namespace grove {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;
using Heard = std::tuple<Round, std::size_t, Verdict>;

// Each test gets a fresh cluster of the end-to-end tests' small campus.
class FeedTest : public testing::Test {
 protected:
  std::unique_ptr<Feed> open(const std::vector<std::string>& sensors, FeedOptions options = {},
                             LeaseKind lease = LeaseKind::ordinary) {
    options.on_verdict = [this](Round round, std::size_t sensor, Verdict verdict) {
      heard.emplace_back(round, sensor, verdict);
    };
    auto feed = std::make_unique<Feed>(client, sensors, options, lease);
    EXPECT_TRUE(client.run_until([&] { return feed->attached(); }, 30s)) << feed->connection_problem();
    return feed;
  }

  // The verdicts since the last call.
  std::vector<Heard> settle(Feed& feed) {
    feed.flush();
    EXPECT_TRUE(client.run_until([&] { return feed.settled(); }, 30s));
    return std::exchange(heard, {});
  }

  Client client{std::getenv("GROVE_TEST_DIR")};
  std::vector<Heard> heard;
};

TEST_F(FeedTest, BadReadingsHarmNoOther) {
  const auto feed = open({"f2-t.1", "f1-t.0", "f2-t.0"});
  feed->add(5, 0, "21.5");
  feed->add(5, 0, "22");
  feed->add(5, 1, std::nan(""));
  feed->add(6, 1, -3276.8);
  feed->add(5, 3, "1");
  feed->add(4, 1, "1");
  feed->add(1'000'000'000'000'000'000, 1, "1");
  feed->add(5, 1, 0.1);
  feed->add(5, 2, Reading{.steps = 16'501});
  EXPECT_THAT(settle(*feed),
              UnorderedElementsAre(Heard{5, 0, Verdict::saved}, Heard{5, 0, Verdict::duplicate},
                                   Heard{5, 1, Verdict::not_a_number}, Heard{6, 1, Verdict::out_of_range},
                                   Heard{5, 3, Verdict::unknown_sensor}, Heard{4, 1, Verdict::late},
                                   Heard{1'000'000'000'000'000'000, 1, Verdict::beyond_horizon},
                                   Heard{5, 1, Verdict::saved}, Heard{5, 2, Verdict::out_of_range}));
}

TEST_F(FeedTest, ARoundFarAheadIsRefusedUnlessTheProgramSkipsToIt) {
  const auto feed = open({"f1-t.0"});
  feed->add(5'000'000, 0, "1");
  feed->submit(5'000'000, std::vector<std::uint64_t>{1});
  feed->add(7, 0, "1");
  feed->skip_to(5'000'000);
  feed->add(5'000'001, 0, "1");
  EXPECT_THAT(settle(*feed), ElementsAre(Heard{5'000'000, 0, Verdict::beyond_horizon},
                                         Heard{5'000'000, 0, Verdict::beyond_horizon},
                                         Heard{7, 0, Verdict::saved}, Heard{5'000'001, 0, Verdict::saved}));
}

TEST_F(FeedTest, AReplayHearsOneVerdictForEachReadingAndNoneForSkips) {
  const auto feed = open({"f1-t.0", "f1-t.1", "f2-t.0", "f2-t.1", "f3-t.0", "f3-t.1"});
  std::vector<Heard> expected;
  for (Round round = 0; round < 20'000; round += 2) {
    std::vector<std::uint64_t> row(feed->size(), round % 1000);
    row[round % 5] = Feed::skip;
    for (std::size_t sensor = 0; sensor < row.size(); ++sensor) {
      if (row[sensor] != Feed::skip) expected.emplace_back(round, sensor, Verdict::saved);
    }
    ASSERT_TRUE(client.run_until([&] { return feed->has_credit(round); }, 30s));
    feed->submit(round, row);
  }
  std::vector<Heard> verdicts = settle(*feed);
  std::ranges::sort(verdicts);
  EXPECT_TRUE(verdicts == expected);
  feed->say_goodbye();
  EXPECT_TRUE(client.run_until([&] { return feed->stopped(); }, 30s));
  EXPECT_EQ(feed->stop_reason(), std::nullopt);
}

TEST_F(FeedTest, AnOldTokenHearsItsTrueVerdicts) {
  auto feed = open({"f1-t.0"});
  feed->add(0, 0, "20");
  settle(*feed);
  const std::uint64_t token = feed->token();
  feed.reset();
  feed = open({"f1-t.0"}, {.token = token, .token_was_granted = true});
  feed->add(0, 0, "20");
  feed->add(1, 0, "21");
  EXPECT_THAT(settle(*feed), ElementsAre(Heard{0, 0, Verdict::saved}, Heard{1, 0, Verdict::saved}));
}

TEST_F(FeedTest, ATwinFencesTheFirst) {
  const auto first = open({"f1-t.0"});
  first->add(0, 0, "20");
  settle(*first);
  const auto twin = open({"f1-t.0"});
  twin->add(0, 0, "30");
  EXPECT_THAT(settle(*twin), ElementsAre(Heard{0, 0, Verdict::already_reported}));
  first->add(1, 0, "20");
  EXPECT_THAT(settle(*first), ElementsAre(Heard{1, 0, Verdict::fenced}));
  EXPECT_EQ(first->stop_reason(), Verdict::fenced);
}

TEST_F(FeedTest, VerdictsComeByTheRound) {
  using Sensors = std::vector<std::size_t>;
  using Call = std::tuple<Round, Sensors, Verdict>;
  const auto feed = open({"f1-t.0", "f2-t.0", "f2-t.1", "f1-t.1"});
  std::vector<Call> calls;
  feed->on_verdicts([&](Round round, std::span<const std::size_t> sensors, Verdict verdict) {
    calls.emplace_back(round, Sensors(sensors.begin(), sensors.end()), verdict);
  });
  feed->submit(0, std::vector<std::uint64_t>{1, 2, 3, 4});
  feed->submit(1, std::vector<std::uint64_t>{1, Feed::skip, Feed::skip - 1, 4});
  feed->submit(1, std::vector<std::uint64_t>{Feed::skip, 2, 3, Feed::skip});
  feed->add(2, 0, "warm");
  EXPECT_THAT(settle(*feed), testing::IsEmpty());
  EXPECT_THAT(calls,
              UnorderedElementsAre(Call{0, {0, 3}, Verdict::saved}, Call{0, {1, 2}, Verdict::saved},
                                   Call{1, {0, 3}, Verdict::saved}, Call{1, {2}, Verdict::out_of_range},
                                   Call{1, {1, 2}, Verdict::late}, Call{2, {0}, Verdict::not_a_number}));
}

// test_cpp_client.py gives this campus a short grace and outage, and checks the sums.
TEST_F(FeedTest, ABindingFeedIsWaitedForAndCarriesOnUnderItsToken) {
  auto feed = open({"f1-t.0"}, {}, LeaseKind::binding);
  EXPECT_EQ(feed->first_open_round(), 0);
  feed->add(0, 0, "1");
  settle(*feed);
  const std::uint64_t token = feed->token();
  feed->add(1, 0, "2");
  feed->flush();
  client.poll();
  feed.reset();

  const auto other = open({"f2-t.0"});
  for (Round round = 0; round < 3; ++round) other->add(round, 0, "10");
  other->say_goodbye();
  settle(*other);
  client.run_until([] { return false; }, 3s);

  feed = open({"f1-t.0"}, {.first_round = 1, .token = token, .token_was_granted = true}, LeaseKind::binding);
  feed->add(1, 0, "2");
  feed->submit(1'000'000'000'000, std::vector<std::uint64_t>{1});
  feed->skip_to(1'000'000'000'000);
  feed->add(2, 0, "3");
  EXPECT_THAT(settle(*feed), UnorderedElementsAre(Heard{1, 0, Verdict::saved}, Heard{2, 0, Verdict::saved},
                                                  Heard{1'000'000'000'000, 0, Verdict::beyond_horizon}));
}

TEST_F(FeedTest, ABindingFeedRefusesATwinAndHandsOverToAStandby) {
  const auto first = open({"f1-t.0"}, {}, LeaseKind::binding);
  const Feed twin(client, {"f1-t.0"}, {});
  const Feed standby(client, {"f1-t.0"}, {}, LeaseKind::binding);
  ASSERT_TRUE(client.run_until([&] { return twin.stopped() && standby.held(); }, 30s));
  EXPECT_EQ(twin.stop_reason(), Verdict::held);
  first->add(7, 0, "1");
  EXPECT_THAT(settle(*first), ElementsAre(Heard{7, 0, Verdict::saved}));
  EXPECT_FALSE(standby.attached());
  first->say_goodbye();
  ASSERT_TRUE(client.run_until([&] { return standby.attached(); }, 30s));
  EXPECT_EQ(standby.first_open_round(), 8);
}

TEST_F(FeedTest, AFullBufferRefusesAndRecovers) {
  const auto feed = open({"f1-t.0"}, {.max_buffer_bytes = 1});
  feed->add(0, 0, "20");
  feed->add(1, 0, "21");
  EXPECT_THAT(settle(*feed), ElementsAre(Heard{1, 0, Verdict::overloaded}, Heard{0, 0, Verdict::saved}));
  feed->add(2, 0, "22");
  EXPECT_THAT(settle(*feed), ElementsAre(Heard{2, 0, Verdict::saved}));
}

TEST_F(FeedTest, TurnsTimeIntoRoundsAndBack) {
  const auto feed = open({"f1-t.0"});
  EXPECT_EQ(feed->round_at(*feed->start_of(40)), 40);
  EXPECT_EQ(feed->round_at(*feed->start_of(40) - 1ns), 39);
  EXPECT_EQ(feed->round_at(*feed->start_of(0) - 1ns), std::nullopt);
  EXPECT_EQ(feed->start_of(Round{1} << 60), std::nullopt);
}

TEST_F(FeedTest, KnowsTheCampusAndNamesMistakes) {
  EXPECT_THAT(client.segments(), ElementsAre("bus1", "bus2", "bus3"));
  EXPECT_THAT(client.sensors("bus2"), ElementsAre("f2-t.0", "f2-t.1"));
  EXPECT_EQ(client.segment_of("f3-t.1"), "bus3");
  EXPECT_THAT(client.bands("f3-t.1"), ElementsAre("19.5", "24"));
  EXPECT_EQ(open({"f2-t.1", "f1-t.0"})->find("f1-t.0"), 1);
  EXPECT_THAT([&] { open({"attic"}); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("attic")));
  EXPECT_THAT(([&] { open({"f1-t.0", "f1-t.0"}); }),
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("twice")));

  bool ran = false;
  const std::jthread other([&] { client.post([&] { ran = true; }); });
  EXPECT_TRUE(client.run_until([&] { return ran; }));
}

TEST_F(FeedTest, ABindingFeedThatIsRefusedOneSegmentGivesBackTheOthers) {
  open({"f2-t.0"}, {.token = 77});  // So the token has other sensors in that segment.
  Feed refused(client, {"f1-t.0", "f2-t.1", "f3-t.0"}, {.token = 77}, LeaseKind::binding);
  ASSERT_TRUE(client.run_until([&] { return refused.stopped(); }, 30s));
  EXPECT_EQ(refused.stop_reason(), Verdict::not_allowed);
  EXPECT_TRUE(open({"f1-t.0", "f3-t.0"}, {}, LeaseKind::binding)->attached());
}

TEST_F(FeedTest, ARestartDeliversTheSegmentsThatItHasNotLeft) {
  const FeedOptions first_run{.token = 77};
  const auto left = open({"f1-t.0"}, first_run, LeaseKind::binding);
  open({"f2-t.0"}, first_run, LeaseKind::binding);
  left->add(0, 0, "1");
  left->say_goodbye();
  ASSERT_TRUE(client.run_until([&] { return left->stopped(); }, 30s));
  heard.clear();

  const auto feed = open({"f1-t.0", "f2-t.0"}, {.token = 77, .token_was_granted = true}, LeaseKind::binding);
  EXPECT_EQ(feed->first_open_round(), Round{1} << 62);
  EXPECT_TRUE(client.run_until([&] { return feed->has_credit(0); }, 30s));
  feed->add(0, 0, "1");
  feed->add(0, 1, "2");
  EXPECT_THAT(settle(*feed), UnorderedElementsAre(Heard{0, 0, Verdict::saved}, Heard{0, 1, Verdict::saved}));
}

}  // namespace
}  // namespace grove
