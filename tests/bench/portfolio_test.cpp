#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "lab/bench/sample_picker.h"
#include "lab/bench/sites.h"
#include "lab/bench/troubled_load.h"

namespace grove::bench {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::ThrowsMessage;

// The shop's only way is through the mall. The kiosk and the stall share the hub.
json estate() {
  json campus = json::parse(R"({"name": "estate", "collector": "c", "relays": ["hub", "mall", "roof", "shop"],
    "metrics": [{"name": "m", "unit": "V", "min": 0, "max": 9, "resolution": 1}],
    "links": [{"a": "hub", "b": "c", "mbps": 1}, {"a": "hub", "b": "mall", "mbps": 1},
              {"a": "roof", "b": "mall", "mbps": 1}, {"a": "shop", "b": "mall", "mbps": 1}],
    "segments": [{"name": "s0", "relays": ["hub"], "x-gateway": "kiosk"},
                 {"name": "s1", "relays": ["mall"], "x-gateway": "mall", "x-loggers": [0.5, 60]},
                 {"name": "s2", "relays": ["roof", "mall"], "x-gateway": "mall"},
                 {"name": "s3", "relays": ["shop"]},
                 {"name": "s4", "relays": ["hub"], "tags": {"building": "stall"}}]})");
  for (json& segment : campus["segments"]) {
    segment["mbps"] = 1;
    segment["sensors"] = {{{"name", segment["name"].get<std::string>() + "-m"}, {"metric", "m"}}};
  }
  return campus;
}

class SitesTest : public testing::Test {
 protected:
  std::vector<std::string> uplinks_of(const Site& site) const {
    std::vector<std::string> names;
    std::ranges::transform(site.uplinks, std::back_inserter(names), [&](const Link& link) {
      return campus.nodes[link.a].name + " " + campus.nodes[link.b].name;
    });
    return names;
  }

  const Campus campus = parse_campus(estate().dump());
  const Portfolio portfolio = read_portfolio(campus, estate().dump());
  const Site& kiosk = portfolio.sites.at(0);
  const Site& mall = portfolio.sites.at(1);
  const Site& shop = portfolio.sites.at(2);
};

TEST_F(SitesTest, ASiteIsItsGatewayOrElseItsBuildingOrElseItsRelay) {
  EXPECT_THAT(mall.segments, ElementsAre(1, 2));
  EXPECT_EQ(shop.name, "shop");
  EXPECT_EQ(portfolio.sites.back().name, "stall");
  EXPECT_THAT(portfolio.loggers, ElementsAre(Pair(1, ElementsAre(second / 2, 60 * second))));
}

TEST_F(SitesTest, ASharedRelayIsNoSitesOwn) {
  EXPECT_THAT(uplinks_of(mall), ElementsAre("mall hub", "mall shop"));
  EXPECT_THAT(mall.guests, IsEmpty());
  EXPECT_THAT(uplinks_of(kiosk), IsEmpty());
  EXPECT_THAT(kiosk.guests, ElementsAre(0));
}

TEST_F(SitesTest, AnOutageAlsoCutsOffThoseBehindIt) {
  EXPECT_THAT(segments_cut_off(campus, {}), testing::Each(false));
  EXPECT_THAT(segments_cut_off(campus, {&mall}), ElementsAre(false, true, true, true, false));
  EXPECT_THAT(segments_cut_off(campus, {&kiosk, &shop}), ElementsAre(true, false, false, true, false));
}

TEST(Sites, AWrongFieldIsNamedWithItsSegment) {
  for (const char* field :
       {R"({"x-gateway": 7})", R"({"x-loggers": []})", R"({"x-loggers": 1})", R"({"x-loggers": [1, 0]})",
        R"({"x-loggers": ["1"]})", R"({"x-loggers": [1e99]})"}) {
    json campus = estate();
    campus["segments"][2].update(json::parse(field));
    EXPECT_THAT([&] { read_portfolio(parse_campus(campus.dump()), campus.dump()); },
                ThrowsMessage<UserError>(HasSubstr("\"s2\": \"x-")))
        << field;
  }
}

TEST(TroubledLoad, AnHourHasTheStatedOutages) {
  const load::LoadOptions hour{.seed = 5, .warm_up = 100 * second, .measured = 3600 * second};
  const std::vector<Outage> outages = draw_outages(2500, hour);
  EXPECT_EQ(outages, draw_outages(2500, hour));
  ASSERT_EQ(outages.size(), 2 + 360);
  EXPECT_EQ(std::tuple(outages[0].sites.size(), outages[0].from, outages[0].until),
            std::tuple(25U, 0, 3700 * second));
  EXPECT_EQ(std::tuple(outages[1].sites.size(), outages[1].until - outages[1].from),
            std::tuple(225U, 600 * second));
  std::set<std::size_t> struck;
  for (const Outage& outage : outages) struck.insert(outage.sites.begin(), outage.sites.end());
  EXPECT_EQ(struck.size(), 25 + 225 + 360);
}

TEST(TroubledLoad, FitsAnyLengthAndFewSites) {
  for (const Micros measured : {second / 10, 12 * second, 500 * second, 7200 * second}) {
    const std::vector<Outage> outages = draw_outages(4, {.warm_up = 0, .measured = measured});
    for (const Outage& outage : outages) {
      EXPECT_EQ(outage.sites.size(), 1);
      EXPECT_TRUE(outage.from < outage.until && outage.until <= measured);
    }
    const FaultSchedule faults = troubled_faults(measured);
    EXPECT_TRUE(std::ranges::is_sorted(faults, {}, &ScheduledFault::at));
    for (const ScheduledFault& fault : faults) EXPECT_LT(fault.at + fault.lasts.value_or(0), measured);
    EXPECT_TRUE(std::ranges::any_of(faults, [&](const ScheduledFault& fault) {
      return fault.fault.a == target::leader && fault.at > outages[1].until;
    }));
  }
  EXPECT_THROW(draw_outages(3, {}), UserError);
}

TEST(TroubledLoad, HasThreeElectionsOneLossOfGatewaysAndFifteenEditsInHalfAnHour) {
  std::map<std::string, int> counts;
  for (const ScheduledFault& fault : troubled_faults(1800 * second))
    ++counts[to_string(fault.fault, fault.source_fault)];
  EXPECT_EQ(counts,
            (std::map<std::string, int>{
                {"kill <leader>", 3}, {"crash-source <twentieth-of-gateways>", 1}, {"edit <segment>", 15}}));
}

TEST(SamplePicker, SpreadsItsBudgetOverAnHourOfOpenRounds) {
  constexpr std::size_t series = 50'000;
  SamplePicker picker(series, {.measured = 3600 * second});
  std::size_t rows = 0;
  std::set<Round> firsts;
  for (Micros now = 0; now < 3600 * second; now += second / 2) {
    const RoundRange rounds = picker.pick({0, static_cast<Round>(now / second)}, now);
    rows += rounds.size() * series;
    if (!rounds.empty()) firsts.insert(rounds.first);
  }
  EXPECT_NEAR(rows, SamplePicker::max_rows, series);
  EXPECT_EQ(*firsts.begin(), 0);
  EXPECT_GT(*firsts.rbegin(), 1800);
}

}  // namespace
}  // namespace grove::bench
