#include <fmt/format.h>
#include <gmock/gmock.h>

#include "gateway/payloads/line_protocol.h"
#include "model/moments/supplement.h"
#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

using ::testing::HasSubstr;

const std::string held_floors =
    replaced(two_floors, R"("max": 125,)", R"("max": 125, "hold_s": 20000, "error_codes": [85],)");

// The sensors t.0 to t.2 of a campus file that is edited as users do.
class Site : public GatewayRig {
 public:
  explicit Site(std::string file = two_floors)
      : GatewayRig({.lateness = 20'000 * second}, campus_of(file)), file_(std::move(file)) {
    settle(0), settle(1);
    follow();
  }

  void edit(std::string_view from, std::string_view to, bool has_uplink = true) {
    for (std::size_t at = 0; (at = file_.find(from, at)) != std::string::npos; at += to.size())
      file_.replace(at, from.size(), to);
    collector.now = now().unix_time;
    // The seat then ends at the present, whatever rounds the collector has seen.
    if (has_uplink) spool().fill(spool().seats_of(0).back(), elapsed / second - 1);
    collector.edit([&](Campus& next) { next = apply_edit(*collector.ledger.campus(), campus_of(file_)); });
    follow();
    if (has_uplink) settle(0), settle(1);
  }

  Micros time_of(Round round) const { return collector.ledger.clock().start_of(round); }
  std::string line(std::string_view value, Round round, std::string_view field = "value") const {
    return fmt::format("t.0 {}={} {}\n", field, value, time_of(round) + 1);
  }
  // What the writer hears of a refusal, or "".
  std::string post(const std::string& body, Micros clock_error = 0) {
    const Instant own{now().steady, now().unix_time + clock_error};
    Batch batch(*table_, own.unix_time);
    parse_lines(body, 1000, std::nullopt, batch, known_lines_.get());
    batch.order_hold_ends_by_time();
    batch.can_be_resent = true;
    const Refusals refusals = admission().admit(batch, own, SensorRuns(batch).all());
    admission().holds.tend(now());
    return batch.first_loss + refusals.first;
  }
  bool awaits_edit_round(const std::string& body) const {
    Batch batch(*table_, now().unix_time);
    parse_lines(body, 1000, std::nullopt, batch);
    return admission().awaits_edit_round(batch);
  }
  void go_to(Round round) {
    elapsed = static_cast<Micros>(round) * second;
    admission().holds.tend(now());
  }

  // All that the collector is to count for t.0.
  std::string counted_in(Round round) const {
    std::string found;
    for (const Spool::SeatRef seat : spool().seats_of(0)) {
      const Metric& metric = host->campus()->metric_of(seat.id());
      const auto count = [&](std::uint64_t steps) {
        if (steps != no_reading)
          found += fmt::format("{} {}", to_double(value_of(metric, steps)), metric.unit);
      };
      spool().place(*seat.lease);
      for (const auto& [own, position, steps] : readings_of(*seat.lease)) {
        if (own == round && position == seat.position) count(steps);
      }
      count(seat.lease->repeats_of(seat.position).at(round));
    }
    return found;
  }

 private:
  static Campus campus_of(const std::string& file) {
    return parse_campus(replaced(file, R"("group_by")", R"("round_ms": 1000, "group_by")"));
  }
  void follow() {
    host->follow(collector.ledger.campus(), now());
    table_ = new_table();
    known_lines_ = std::make_unique<KnownLines>(*table_);
  }

  std::string file_;
  std::unique_ptr<SensorTable> table_;
  std::unique_ptr<KnownLines> known_lines_;
};

TEST(OwnRound, ALateValueIsReadByTheScaleAndUnitOfItsRound) {
  for (const std::string& file : {two_floors, held_floors}) {
    Site site(file);
    site.edit("0.01", "0.5");
    site.go_to(200);
    site.edit("degC", "degF");
    site.go_to(300);
    for (const Round first : {250, 150, 50}) {
      EXPECT_EQ(site.post(site.line("41.37", first) + site.line("41.37", first + 1) +
                          site.line("41.37", first + 2)),
                "");
    }
    EXPECT_EQ(site.counted_in(50) + ", " + site.counted_in(52), "41.37 degC, 41.37 degC");
    EXPECT_EQ(site.counted_in(152), "41.5 degC");
    EXPECT_EQ(site.counted_in(252), "41.5 degF");
    EXPECT_EQ(site.post(site.line("41.37", 51)), "") << "it is a retry";
    EXPECT_THAT(site.post(site.line("41.38", 51)), HasSubstr("duplicate"));
  }
}

TEST(OwnRound, AValueWhoseUnitDependsOnTheRoundOfAnEditWaitsForThat) {
  Site site;
  site.go_to(200);
  site.edit("degC", "degF", false);
  site.go_to(300);
  EXPECT_TRUE(site.awaits_edit_round(site.line("68", 150)));
  EXPECT_FALSE(site.awaits_edit_round(site.line("68", 250)));
  site.settle(0), site.settle(1);
  EXPECT_FALSE(site.awaits_edit_round(site.line("68", 150)));
}

TEST(OwnRound, ALateValueIsJudgedByTheRangeOfItsRound) {
  for (const std::string& file : {two_floors, held_floors}) {
    Site site(file);
    site.edit(R"("min": -40, "max": 125)", R"("min": 0, "max": 200)");
    site.go_to(200);
    EXPECT_EQ(site.post(site.line("-5", 50) + site.line("150", 150)), "");
    EXPECT_THAT(site.post(site.line("150", 60)), HasSubstr("out_of_range"));
    EXPECT_THAT(site.post(site.line("-5", 160)), HasSubstr("out_of_range"));
    EXPECT_EQ(site.counted_in(50) + ", " + site.counted_in(150), "-5 degC, 150 degC");
    EXPECT_EQ(site.counted_in(60) + site.counted_in(120) + site.counted_in(160), "");
  }
}

TEST(OwnRound, ALateValueCountsUnderTheMetricOfItsRound) {
  Site site;
  site.edit("temperature", "warmth");
  site.go_to(200);
  EXPECT_EQ(site.post(site.line("21", 50) + site.line("22", 51, "temperature")), "");
  EXPECT_EQ(site.counted_in(50) + ", " + site.counted_in(51), "21 degC, 22 degC");
  EXPECT_THAT(site.post(site.line("22", 150, "temperature")), HasSubstr("unknown_sensor"));
}

TEST(OwnRound, ALateValueOfARemovedSensorCounts) {
  for (const std::string& file : {two_floors, held_floors}) {
    Site site(file);
    site.edit(R"("name": "t",)", R"("name": "u",)");
    site.go_to(200);
    EXPECT_THAT(site.post(site.line("22", 150)), HasSubstr("unknown_sensor"));
    EXPECT_EQ(site.post(site.line("21", 90)), "");
    EXPECT_EQ(site.counted_in(90) + site.counted_in(150), "21 degC");
  }
}

TEST(OwnRound, AReadingByAWrongClockPutsNoEditOff) {
  constexpr Round tomorrow = 86'400;
  Site site;
  const Spool::SeatRef seat = site.spool().seats_of(0).back();
  site.spool().add(seat, tomorrow, 4100);
  site.spool().advance(*seat.lease, {.passed_below = tomorrow + 1});
  site.edit(R"("floor": "0")", R"("floor": "7")");
  site.go_to(200);
  site.edit("degC", "degF");
  site.go_to(tomorrow + 1);
  EXPECT_EQ(site.post(site.line("70", 202)), "");
  EXPECT_THAT(site.post(site.line("70", tomorrow)), HasSubstr("duplicate"));
  EXPECT_EQ(site.counted_in(202) + ", " + site.counted_in(tomorrow), "70 degF, 1 degC");
}

TEST(OrderOfArrival, ARetryRevivesNoHold) {
  for (const Round bad : {90, 95}) {
    for (const bool is_edited : {false, true}) {
      Site site(held_floors);
      const std::string body =
          site.line("18", 90) + site.line("19", 90) + site.line("20", 90) + site.line("85", bad);
      site.post(body);
      if (is_edited) site.edit("125", "200");
      site.go_to(200);
      site.post(body);
      EXPECT_EQ(site.counted_in(91), "20 degC");
      EXPECT_EQ(site.counted_in(150), "") << bad << is_edited;
    }
  }
}

TEST(OrderOfArrival, AChangeBackWithinOneStampStands) {
  Site site(held_floors);
  for (const char* value : {"1", "0", "1"}) site.post(site.line(value, 90));
  EXPECT_EQ(site.counted_in(95), "1 degC");
}

TEST(OrderOfArrival, AnUntimedValueDisplacesOneThatAnotherClockHasDated) {
  for (const auto& [first_error, second_error] : {std::pair(0, -8), {8, 0}}) {
    Site site(held_floors);
    EXPECT_EQ(site.post("t.0 value=21", first_error * second), "");
    site.write(), site.restart(), site.settle(0);
    site.go_to(103);
    EXPECT_EQ(site.post("t.0 value=30", second_error * second), "");
    site.go_to(200);
    EXPECT_EQ(site.counted_in(99), "");
    EXPECT_EQ(site.counted_in(103) + ", " + site.counted_in(150), "30 degC, 30 degC");
  }
}

TEST(OrderOfArrival, ALateBadValueEndsTheValueBeforeIt) {
  Site site(held_floors);
  for (const auto& [value, round] : {std::pair("21", 50), {"22", 70}, {"85", 53}})
    site.post(site.line(value, round));
  EXPECT_EQ(site.counted_in(52), "21 degC");
  EXPECT_EQ(site.counted_in(53) + site.counted_in(69), "");
}

TEST(OrderOfArrival, HistoryAfterABirthIsNotHeldPastAnEarlierFault) {
  Site site(held_floors);
  for (const auto& [value, round] : {std::pair("21", 50), {"85", 55}, {"23", 70}})
    site.post(site.line(value, round));
  site.admission().holds.end(0, {0, site.time_of(99), 0, Batch::HoldEnd::Kind::restart, site.time_of(99)},
                             never, site.now(), 0);
  for (const auto& [value, round] : {std::pair("23", 99), {"22", 52}}) site.post(site.line(value, round));
  EXPECT_EQ(site.counted_in(54), "22 degC");
  EXPECT_EQ(site.counted_in(55) + site.counted_in(69), "");
}

TEST(HeldValues, ABadStatusWithNoValueEndsAHold) {
  for (const auto& [field, word, left] : {std::tuple("error", R"("sensor failure")", ""),
                                          {"status", R"("fault")", ""},
                                          {"quality", R"("bad")", ""},
                                          {"valid", "false", ""},
                                          {"status", R"("online")", "21 degC"},
                                          {"valid", "true", "21 degC"},
                                          {"status", R"("running")", "21 degC"},
                                          {"status", "0", "21 degC"},
                                          {"status", "1", "21 degC"},
                                          {"quality", "87", "21 degC"},
                                          {"rssi", "-60", "21 degC"},
                                          {"humidity_valid", "false", "21 degC"}}) {
    Site site(held_floors);
    site.post(site.line("21", 50));
    site.post(site.line(word, 60, field));
    EXPECT_EQ(site.counted_in(59), "21 degC");
    EXPECT_EQ(site.counted_in(60), left) << field << word;
  }
}

TEST(HeldValues, ABadStatusEndsAHoldEachTimeThatItsLineComes) {
  Site site(held_floors);
  for (Round round = 10; round < 60; round += 10) {
    const auto line = [&](const char* fields, Round own) {
      const std::string model = site.line("0", own);
      return fields + model.substr(model.rfind(' '));
    };
    site.post(line("t 0=21,1=5", round) + line(R"(t 1=5,0_status="fault")", round + 2));
    EXPECT_EQ(site.counted_in(round + 1), "21 degC");
    EXPECT_EQ(site.counted_in(round + 2), "") << round;
  }
}

TEST(HeldValues, TheStatusOfOneValueEndsNoOtherHold) {
  Site site(held_floors);
  site.post(site.line("21", 50));
  site.post(R"(t 1=0,quality="bad")");
  EXPECT_EQ(site.counted_in(150), "21 degC");
  site.post(R"(t quality="bad")");
  EXPECT_EQ(site.counted_in(150), "");
}

TEST(HeldValues, AStartWithASlowClockAndNoUplinkEndsNoHold) {
  Sealer sealer(300 * second);
  constexpr Micros served_at = 1'800'000'000 * second;
  sealer.resume(served_at, {0, served_at - 3600 * second});
  EXPECT_GE(sealer.latest_present({5 * second, served_at - 3595 * second}), served_at + 5 * second);
}

TEST(HeldValues, TheNewestIsDeliveredWhileABacklogIsAwaitedForGood) {
  Site site(held_floors);
  site.admission().await_senders(site.now());
  site.post(site.line("21", 99));
  for (Round round = 101; round < 120; ++round) site.admission().await_senders(site.now()), site.go_to(round);
  EXPECT_EQ(site.counted_in(99), "21 degC");
}

TEST(HeldValues, ALongFlushChangesNoRepeatThatTheCollectorHasHadToSettle) {
  Site site(held_floors);
  site.post(site.line("1", 50));
  std::string body = site.line("2", 50);
  for (Round round = 550; round < 5050; ++round) body += site.line(std::to_string(10 + round % 50), round);
  site.go_to(6000);
  EXPECT_EQ(site.post(body), "");
  EXPECT_THAT(site.lines, ::testing::Not(HasSubstr("refused")));
  RepeatRuns told;
  for (const Addition& each : site.spool().seats_of(0).back().lease->additions()) {
    if (each.kind != Addition::Kind::repeat) continue;
    std::size_t later_runs = 0;
    told.for_each({each.rounds.first, no_round}, [&](RoundRange, std::uint64_t) { ++later_runs; });
    ASSERT_LT(later_runs, max_open_repeats * 3 / 4);
    told.set(each.rounds, each.steps);
  }
  EXPECT_EQ(told.at(300), 4200);
}

}  // namespace
}  // namespace grove::gateway
