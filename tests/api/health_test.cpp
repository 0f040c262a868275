#include "nodes/api/absences.h"
#include "nodes/api/metrics.h"
#include "results/two_floors.h"

namespace grove {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr Micros hour = 3600 * second;

// Building N has the segments 2N and 2N + 1, of one sensor each.
Campus buildings(int count) {
  std::vector<std::string> segments;
  segments.reserve(2 * static_cast<std::size_t>(count));
  for (int id = 0; id < 2 * count; ++id) {
    segments.push_back(
        fmt::format(R"({{"name": "s{0}", "relays": ["r"], "mbps": 1, "tags": {{"Building": "b{1}"}},
        "sensors": [{{"name": "t{0}", "metric": "t", "tags": {{"serial": "{0}"}}}}]}})",
                    id, id / 2));
  }
  return parse_campus(
      fmt::format(R"({{"name": "c", "round_ms": 1000, "collector": "collector", "relays": ["r"],
      "metrics": [{{"name": "t", "unit": "degC", "min": 0, "max": 99, "resolution": 1}}],
      "links": [{{"a": "r", "b": "collector", "mbps": 10}}], "segments": [{}]}})",
                  fmt::join(segments, ",")));
}

class Portfolio {
 public:
  explicit Portfolio(int count) : logged_(buildings(count), scratch_folder()) {
    state.view = logged_.view();
    state.now = logged_.unix_time;
    state.states = sensor_states(logged_.ledger());
    state.outline = std::make_shared<CampusOutline>(state.view.campus());
    state.activity.begin_entry(state.now, logged_.ledger());
    log_after(0, 1);
  }

  // Their gateways sent last at the start.
  void lose_segments(SegmentId count) {
    for (SensorId id = 0; id < count; ++id)
      state_of(id) = {.expected = true, .leased = true, .bound = true, .incarnation = id + 1};
  }
  // Each sensor has a segment, and so a run, of its own.
  SensorState& state_of(SensorId id) { return state.states.runs_in({id, id + 1}).front().value; }
  void log_after(Micros time, std::uint64_t term) { state.activity.note_term(term, state.now += time); }
  Health health() { return {state, logged_.store(), std::nullopt}; }

  LoopState state{.replica = {.id = 1, .leader = 1}};

 private:
  LoggedCampus logged_;
};

std::string metrics_of(const Health& health) {
  PrometheusText out;
  add_health_metrics(health, out);
  return std::move(out).text();
}

TEST(Absence, NoGatewayIsBlamedWhileNothingCanBeSaved) {
  const std::function<void(LoopState&)> causes[] = {
      [](LoopState& state) { state.replica.leader = 0; }, [](LoopState& state) { state.replica.term = 2; },
      [](LoopState& state) { state.replica.trouble = "catching up"; },
      [](LoopState& state) {
        state.replica.peers = {{.id = 2, .connected = true, .has_room = false}, {.id = 3}};
        state.replica.membership = {.count = 3, .former_count = 3, .wanted_count = 3};
      },
      [](LoopState& state) { state.roll_call.await_edit(0); }};
  for (const auto& cause : causes) {
    Portfolio portfolio(1);
    portfolio.lose_segments(1);
    portfolio.state.now += hour;
    EXPECT_THAT(portfolio.health().problems,
                Contains(HasSubstr("gone for good, run `grove retire --segment s0`")));
    cause(portfolio.state);
    EXPECT_THAT(portfolio.health().problems, Each(Not(HasSubstr("retire"))));
    EXPECT_THAT(metrics_of(portfolio.health()), Not(HasSubstr("grove_absent_seconds{")));
  }
}

TEST(Absence, HidesNoOtherGatewayThatDeliversButDoesNotSeal) {
  Portfolio portfolio(2);
  portfolio.lose_segments(3);
  portfolio.log_after(hour, 1);
  const Round present = portfolio.state.view.timeline->first_round_at(portfolio.state.now);
  portfolio.state_of(1).frontier = portfolio.state_of(2).frontier = present + 1;
  portfolio.state_of(1).closed_below = portfolio.state_of(2).closed_below = present - 600;
  portfolio.state_of(2).lateness = 600 * second;
  EXPECT_THAT(portfolio.health().problems, Contains(HasSubstr("has not sealed them: s1.")));
  EXPECT_THAT(metrics_of(portfolio.health()), HasSubstr(R"(grove_unsealed_seconds{segment="s1"} 57)"));
  portfolio.state.clock_doubt = {600 * second, 300 * second};
  EXPECT_THAT(portfolio.health().problems,
              AllOf(Contains(HasSubstr("final in 5 min: the clocks have leapt by 10 min")),
                    Each(Not(HasSubstr("has not sealed")))));
}

TEST(Absence, AGatewayGetsTimeToReturnAfterAnOutageOfTheReplicas) {
  Portfolio portfolio(1);
  portfolio.lose_segments(1);
  portfolio.log_after(hour, 2);
  portfolio.log_after(second, 3);
  EXPECT_EQ(portfolio.health().sensors.absences.size(), 0U);
  portfolio.log_after(60 * second, 3);
  EXPECT_EQ(portfolio.health().sensors.absences.size(), 1U);
  EXPECT_THAT(portfolio.health().sensors.silent, Contains(0U));
  portfolio.log_after(second, 4);
  EXPECT_EQ(portfolio.health().sensors.absences.size(), 1U) << "an election hides no older absence";
}

TEST(Absence, AGatewayThatIsHeardFromOrCutOffIsNotToBeRetired) {
  Portfolio portfolio(1);
  portfolio.lose_segments(2);
  portfolio.log_after(hour, 1);
  portfolio.state.plan.home = {1, no_node};
  TroubleBoard board;
  board.post({{}, 0, 7}, 0);
  portfolio.state.leader.findings.gateways = board.all();
  EXPECT_THAT(portfolio.health().problems,
              AllOf(Contains(HasSubstr("in reach, but has delivered nothing for up to 60 min: s0.")),
                    Contains(HasSubstr("the gateway of s1, cut off since")), Each(Not(HasSubstr("retire")))));
}

TEST(Absence, ThousandsOfSitesTakeAFewLinesByAge) {
  Portfolio portfolio(5000);
  portfolio.lose_segments(4001);
  portfolio.log_after(300 * second, 1);
  Health health = portfolio.health();
  for (const int segment : {0, 1}) health.sensors.absences[segment].since -= 72 * hour;
  EXPECT_THAT(
      absence_problems(health),
      ElementsAre(StartsWith("Rounds wait for 2001 sites with 4001 sensors."),
                  AllOf(StartsWith("1 site away since 20"), HasSubstr("(3 days): b0.")),
                  AllOf(StartsWith("2000 sites away"), HasSubstr("(5 min): b1, b2, b3 and 1997 more."))));
  const AwaySite last = away_sites(health).back();
  EXPECT_EQ(std::tie(last.name, last.segments, last.all_segments), std::tuple("b2000", 1U, 2U));
}

TEST(Metrics, EveryBuildingHasItsSilenceAndAnOmittedTagIsNamed) {
  const std::string text = metrics_of(Portfolio(10'001).health());
  EXPECT_NE(text.find(R"(grove_tag_silent_ratio{tag="Building",value="b10000"} 1)"), std::string::npos);
  EXPECT_NE(text.find(R"(grove_tag_values_omitted{tag="serial"} 20002)"), std::string::npos);
}

TEST(Troubles, WhatEverySiteReportsHidesNothingThatOneDoes) {
  Portfolio portfolio(2500);
  TroubleBoard board;
  for (SegmentId segment = 0; segment < 4999; ++segment)
    board.post({{{"refused:stale", 1, "gave one"}}, segment, segment}, 0);
  board.post({{{"broker_drops", 1, "lost a message"}}, 4999, 4999}, 0);
  for (const std::uint64_t token : {6001, 6002})
    board.post({{{"sender:refused:late", 2, "t7"}}, 7, token}, 0);
  portfolio.state.leader.findings.gateways = board.all();
  const Health health = portfolio.health();
  EXPECT_THAT(health.problems,
              testing::IsSupersetOf(
                  {"The gateway of s0 gave one. There is refused:stale also at s1, s2, s3 and 4995 more.",
                   "The gateway of s4999 lost a message.",
                   R"(The sender of s7 had 4 refused:late in the last 10 min, as for "t7".)"}));
  EXPECT_NE(metrics_of(health).find(R"({segment="s4998",kind="refused:stale")"), std::string::npos);
}

}  // namespace
}  // namespace grove
