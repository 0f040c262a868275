#include "clients/gateway/intake.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/temporary_folder.h"

namespace grove::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Micros origin = 1'700'000'000 * second;

// Rounds last a second, so the times here are also round numbers.
class IntakeTest : public testing::Test {
 protected:
  void start(int at_s) {
    intake.reset();
    now_s = at_s;
    intake.emplace(
        settings, table.sensors(), [this](std::string_view lines) { report += lines; }, time(now_s));
    intake->note_granted({origin, second}, time(now_s));
  }

  static Micros time(int seconds) { return origin + seconds * second; }

  // Returns the refusal, if any.
  std::string offer(std::string_view device, int taken_s, std::string_view value = "20",
                    std::string_view field = "value") {
    Batch batch(table, time(now_s));
    batch.add({device, field, value, time(taken_s)});
    return batch.first_loss + intake->take(batch, time(now_s)).first;
  }

  // Returns the rounds with readings that were sealed meanwhile.
  std::vector<Round> run_to(int end_s) {
    std::vector<Round> rounds;
    for (; now_s <= end_s; ++now_s) {
      const auto sealed = intake->seal(time(now_s), [&](Round round) { return round < credit_end; });
      for (const auto& [round, readings] : sealed.rounds) rounds.push_back(round);
    }
    now_s = end_s;
    return rounds;
  }

  const Campus campus = parse_campus(R"({"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{"name": "temperature", "unit": "C", "min": -40, "max": 125, "resolution": 0.1, "error_codes": [85]}],
    "links": [{"a": "r", "b": "c", "mbps": 1}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 1,
                  "sensors": [{"name": "a", "metric": "temperature"}, {"name": "b.in", "metric": "temperature"}]}]})");
  const SensorTable table{campus, campus.segments[0].sensors, {{"0x17.probe", "a"}}};
  const TemporaryFolder folder;
  IntakeSettings settings{.spool_folder = folder.path(), .has_http_input = true};
  std::optional<Intake> intake;
  std::string report;
  int now_s = 0;
  Round credit_end = no_round;
};

TEST_F(IntakeTest, RefusesEachBadReadingByReasonAndKeepsTheRoundOpenForAGoodOne) {
  start(0);
  run_to(100);
  EXPECT_EQ(offer("a", 99, "-3276.8"), "a: refused:out_of_range");
  EXPECT_EQ(offer("a", 99, "NaN"), "a: refused:not_a_number");
  EXPECT_EQ(offer("a", 99, "85.0"), "a: refused:error_code");
  EXPECT_EQ(offer("a", 99 + 86'400), "a: refused:beyond_horizon");
  EXPECT_EQ(offer("a", 50), "a: refused:late");
  EXPECT_EQ(offer("a", -5), "a: refused:late");
  EXPECT_EQ(offer("\"\xff", 99), "\"\xff: refused:unknown_sensor");
  EXPECT_THAT(report, HasSubstr(R"({"round":null,"sensor":"\"�","verdict":"refused:unknown_sensor"})"));
  EXPECT_EQ(offer("a", 99), "");
  EXPECT_EQ(intake->status().verdicts[Verdict::late], 2);
  EXPECT_THAT(run_to(200), ElementsAre(99));
}

TEST_F(IntakeTest, TheFirstReadingOfARoundStandsEvenAcrossARestart) {
  start(10);
  offer("a", 10, "-39");
  start(11);
  EXPECT_EQ(offer("a", 10, "30"), "");
  EXPECT_EQ(report, "{\"round\":10,\"sensor\":\"a\",\"verdict\":\"refused:duplicate\"}\n");
  run_to(40);
  EXPECT_EQ(intake->unanswered().rounds.at(0).second.at(0).steps, 10);
}

TEST_F(IntakeTest, TenSecondFlushesOfTwoSendersLoseNothing) {
  start(0);
  for (int flush_s = 10; flush_s < 200; flush_s += 10) {
    for (const auto& [device, delay_s] : {std::pair{"a", 0}, {"b.in", 4}}) {
      run_to(flush_s + delay_s);
      for (int taken_s = flush_s - 10; taken_s < flush_s; ++taken_s) ASSERT_EQ(offer(device, taken_s), "");
    }
  }
}

TEST_F(IntakeTest, ACompleteRoundDoesNotWaitButOnlyIfItIsNext) {
  start(0);
  for (const int round : {0, 2}) offer("a", round), offer("b.in", round);
  EXPECT_THAT(run_to(3), ElementsAre(0));
  offer("a", 0);
  intake->answer({{{0, 0, Verdict::saved}, {0, 1, Verdict::saved}}});
  offer("a", 0);
  EXPECT_EQ(intake->status().verdicts[Verdict::duplicate], 2);
  EXPECT_EQ(offer("a", 1), "");
}

TEST_F(IntakeTest, ARestartNeverReopensASealedRound) {
  start(0);
  offer("a", 1);
  EXPECT_THAT(run_to(20), ElementsAre(1));
  start(2);  // The clock has stepped back too.
  EXPECT_EQ(offer("b.in", 1), "b.in: refused:late");
  EXPECT_EQ(intake->unanswered().rounds.size(), 1);
  intake->answer({{{1, 0, Verdict::saved}}});
  EXPECT_EQ(intake->status().spooled_readings, 0);
}

TEST_F(IntakeTest, AfterARestartEverySenderGetsItsFlush) {
  start(0);
  run_to(100);
  start(4000);
  for (int taken_s = 95; taken_s < 4000; taken_s += 100) ASSERT_EQ(offer("a", taken_s), "");
  EXPECT_THAT(run_to(4011), IsEmpty());
  EXPECT_EQ(offer("b.in", 96), "");
  EXPECT_EQ(run_to(4016).size(), 41);
}

TEST_F(IntakeTest, ABrokersBacklogHoldsRoundsOpenWhileItGains) {
  settings.has_http_input = false;
  start(4000);
  for (int taken_s = 100; taken_s < 4000; taken_s += 50) {
    ASSERT_EQ(offer("a", taken_s), "");
    run_to(now_s + 1);
  }
  run_to(now_s + 3);
  EXPECT_EQ(intake->status().sealed_below, now_s - 15);
}

TEST_F(IntakeTest, ASlowClockHoldsNobodyUp) {
  settings.has_http_input = false;
  start(1000);
  for (; now_s < 1005; run_to(now_s + 1)) offer("a", now_s - 300);
  EXPECT_EQ(intake->status().sealed_below, 1005 - 15);
}

TEST_F(IntakeTest, AnAbsentBrokerKeepsNoTakenReadingPastTheGrace) {
  start(0);
  offer("a", 0);
  intake->await_backlog(time(0), 1000 * second);
  EXPECT_THAT(run_to(35), ElementsAre(0));
  run_to(900);
  EXPECT_EQ(offer("a", 1), "");
}

TEST_F(IntakeTest, RoundsWithoutCreditStayOpen) {
  credit_end = 5;
  start(0);
  offer("a", 4), offer("a", 7);
  EXPECT_THAT(run_to(100), ElementsAre(4));
  EXPECT_EQ(offer("b.in", 7), "");
}

TEST_F(IntakeTest, AFullSpoolMakesRoomWithoutClosingRoundsOnThoseTurnedAway) {
  settings.max_spooled_readings = 4;
  start(0);
  for (const int round : {0, 1, 8, 9}) offer("a", round);
  EXPECT_FALSE(intake->has_room());
  EXPECT_THAT(run_to(500), ElementsAre(0, 1));
  intake->answer({{{0, 0, Verdict::saved}, {1, 0, Verdict::saved}}});
  EXPECT_TRUE(intake->has_room());
  run_to(510);
  EXPECT_EQ(offer("b.in", 8), "");
}

TEST_F(IntakeTest, UnderANewTokenARefusalOfAnOldSubmissionProvesNothing) {
  start(0);
  offer("a", 1);
  run_to(20);
  intake->close(true);
  start(21);
  intake->answer({{{1, 0, Verdict::already_reported}}});
  EXPECT_THAT(report, HasSubstr("unknown:expired"));
}

TEST_F(IntakeTest, RefusesAnotherDeploymentsCalendar) {
  start(0);
  EXPECT_THROW(intake->note_granted({origin + 1, second}, time(0)), UserError);
}

}  // namespace
}  // namespace grove::gateway
