// The names and labels of the query API's series, through edits and for tenants.
#include "promql/asking.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::ThrowsMessage;
using Json = nlohmann::json;

// Each floor is a series of two sensors, and each day has 24 rounds, in which a sensor reads its id plus 1.
class Labels : public testing::Test {
 protected:
  Labels() {
    for (const std::string floor : {"1", "2"}) {
      file["segments"].push_back(
          {{"name", "s" + floor},
           {"relays", {"r"}},
           {"mbps", 10},
           {"tags", {{"floor", floor}, {"tenant", floor == "1" ? "acme" : "rival"}}},
           {"sensors",
            {{{"name", "a" + floor}, {"metric", "t"}}, {{"name", "b" + floor}, {"metric", "t"}}}}});
    }
  }

  void next_day() {
    const Campus written = parse_campus(file.dump());
    if (logged) {
      logged->commit({SetCampus{std::make_shared<Campus>(apply_edit(*logged->ledger().campus(), written))}});
    } else {
      logged.emplace(written, scratch_folder());
    }
    for (SegmentId segment = 0; segment < 2; ++segment) {
      logged->attach(segment, end);
      logged->report(segment, {end, end + 24}, [](SensorId sensor, Round) { return sensor + 1; });
    }
    end += 24;
    ASSERT_EQ(logged->ledger().final_below(), end);
  }

  Json& tags_of_floor(int floor) { return file["segments"][floor - 1]["tags"]; }
  Json& second_sensor_of_floor(int floor) { return file["segments"][floor - 1]["sensors"][1]; }
  Asker anyone() { return Asker(*logged); }
  Asker tenant(const std::string& name) { return Asker(*logged, TagChoice{{"tenant", {name}}}); }

  Json file = Json::parse(R"({"name": "c", "round_ms": 3600000, "origin": "2020-01-01T00:00:00Z",
    "metrics": [{"name": "t", "unit": "K", "min": 0, "max": 99, "resolution": 1}], "group_by": ["floor"],
    "collector": "c", "relays": ["r"], "links": [{"a": "r", "b": "c", "mbps": 10}], "segments": []})");
  std::optional<LoggedCampus> logged;
  Round end = 0;
};

constexpr const char* counts = "sum_over_time(t_count[1y])";

TEST_F(Labels, EachRoundHasTheTagsInWhichItsSensorsThenAgreed) {
  tags_of_floor(1)["use"] = "office";
  second_sensor_of_floor(2)["tags"] = {{"desk", "7"}};
  next_day();
  second_sensor_of_floor(1)["tags"] = {{"use", "shop"}};
  tags_of_floor(2)["tenant"] = "acme";
  next_day();
  tags_of_floor(1).erase("use");
  second_sensor_of_floor(1).erase("tags");
  next_day();
  EXPECT_THAT(anyone().at(end, counts),
              ElementsAre(Pair(",floor=1,tenant=acme", 96), Pair(",floor=1,tenant=acme,use=office", 48),
                          Pair(",floor=2,tenant=acme", 96), Pair(",floor=2,tenant=rival", 48)));
  // The former series lingers for a lookback, as in Prometheus.
  EXPECT_THAT(anyone().at(24, "t{floor='2'}", 3'600'000),
              ElementsAre(Pair("t,floor=2,tenant=acme", 3.5), Pair("t,floor=2,tenant=rival", 3.5)));
  EXPECT_EQ(anyone().label_names(), R"(["__name__","floor","tenant","use"])");
  EXPECT_EQ(anyone().values_of("tenant", {.start = anyone().time_of(23)}), R"(["acme","rival"])");
  EXPECT_EQ(anyone().values_of("tenant", {.start = anyone().time_of(23) + 1}), R"(["acme"])");
}

TEST_F(Labels, ATenantSeesOnlyTheRoundsInWhichASeriesWasItsOwn) {
  next_day();
  tags_of_floor(1)["tenant"] = "rival";
  tags_of_floor(1)["secret"] = "merger";
  file["metrics"].push_back({{"name", "radon"}, {"min", 0}, {"max", 99}, {"resolution", 1}});
  file["segments"][1]["sensors"].push_back({{"name", "r"}, {"metric", "radon"}});
  next_day();
  EXPECT_THAT(tenant("acme").at(end, counts), ElementsAre(Pair(",floor=1,tenant=acme", 48)));
  EXPECT_THAT(tenant("acme").at(end, "count_over_time(t[1y])"),
              ElementsAre(Pair(",floor=1,tenant=acme", 24)));
  EXPECT_THAT(tenant("acme").at(end - 1, "{__name__=~'.+'}", 3'600'000), IsEmpty());
  EXPECT_THAT(tenant("rival").at(end, counts), ElementsAre(Pair(",floor=1,secret=merger,tenant=rival", 48),
                                                           Pair(",floor=2,tenant=rival", 96)));
  EXPECT_EQ(tenant("acme").label_names(), R"(["__name__","floor","tenant"])");
  EXPECT_EQ(tenant("acme").values_of("tenant"), R"(["acme"])");
  EXPECT_EQ(tenant("rival").values_of("tenant"), R"(["rival"])");
  EXPECT_EQ(tenant("acme").values_of("__name__"), R"(["t","t_count","t_stddev","t_sum"])");
  EXPECT_THAT(tenant("acme").metadata(), testing::Not(HasSubstr("radon")));
  EXPECT_THAT(tenant("rival").metadata(), HasSubstr("radon"));
}

TEST_F(Labels, ATenantIsRefusedTheRoundsInWhichItsReadingsWereAddedToOthers) {
  next_day();
  second_sensor_of_floor(1)["tags"] = {{"tenant", "rival"}};
  next_day();
  EXPECT_THROW(tenant("acme"), SplitSeries);
  second_sensor_of_floor(1).erase("tags");
  next_day();
  EXPECT_THAT([&] { tenant("acme").at(end, counts); },
              ThrowsMessage<promql::Unanswerable>(HasSubstr("from round 24 to before round 48")));
  EXPECT_THAT(tenant("acme").at(end, "sum_over_time(t_count[1d])"),
              ElementsAre(Pair(",floor=1,tenant=acme", 48)));
  EXPECT_THROW(tenant("rival").at(end, counts), promql::Unanswerable);
  EXPECT_THAT(tenant("rival").at(end, "sum_over_time(t_count{floor='2'}[1y])"),
              ElementsAre(Pair(testing::_, 144)));
}

TEST_F(Labels, ASeriesGoesOnThroughANewDefinitionButNotANewUnit) {
  next_day();
  file["metrics"][0].update({{"resolution", 0.5}, {"extremes", true}});
  next_day();
  EXPECT_THAT(anyone().at(end, "sum_over_time(t_sum{floor='1'}[1y])"),
              ElementsAre(Pair(",floor=1,tenant=acme", 24 * (3 + 5.5))));
  EXPECT_THAT(anyone().at(end, "min_over_time(t_min{floor='1'}[1y])"), ElementsAre(Pair(testing::_, 2.5)));
  EXPECT_THAT(anyone().at(end, "count_over_time(t_max{floor='1'}[1y])"), ElementsAre(Pair(testing::_, 24)));
  file["metrics"][0]["unit"] = "degC";
  next_day();
  EXPECT_THAT(anyone().at(end, "sum_over_time(t_count{floor='1'}[1y])"),
              ElementsAre(Pair(",floor=1,former_unit=K,tenant=acme", 96), Pair(",floor=1,tenant=acme", 48)));
}

TEST_F(Labels, ForbiddenCharactersAreReplacedAndNamesThatClashStayApart) {
  tags_of_floor(1).update(
      {{"a-b", "1"}, {"a.b", "2"}, {"a_b", "3"}, {"größe", "4"}, {"2nd", "5"}, {"__name__", "6"}});
  for (const std::string name : {"t-count", "t_count", "t:x y"}) {
    file["metrics"].push_back({{"name", name}, {"min", 0}, {"max", 99}, {"resolution", 1}});
    file["segments"][1]["sensors"].push_back(
        {{"name", fmt::format("c{}", file["metrics"].size())}, {"metric", name}});
  }
  next_day();
  EXPECT_THAT(
      anyone().at(0, "t{floor='1'}"),
      ElementsAre(Pair("t,__name___2=6,_nd=5,a_b=3,a_b_2=1,a_b_3=2,floor=1,gr__e=4,tenant=acme", 1.5)));
  EXPECT_THAT(anyone().at(0, "sum by (__name__) ({__name__=~'t_count(_.)?|t:x_y', floor='2'})"),
              ElementsAre(Pair("t:x_y", 7), Pair("t_count", 6), Pair("t_count_2", 2), Pair("t_count_3", 5)));
}

TEST_F(Labels, ASensorOfItsOwnHasAllItsTagsAndACountersMetersShareTheirRow) {
  second_sensor_of_floor(1)["tags"] = {{"desk", "7"}};
  file["metrics"][0]["kind"] = "counter";
  next_day();
  EXPECT_THAT(anyone().at(0, "t_sum{floor='1'}"), ElementsAre(Pair("t_sum,floor=1,tenant=acme", 3)));
  file["metrics"][0]["per_sensor"] = true;
  next_day();
  EXPECT_THAT(anyone().at(24, "t_count{floor='1'}"),
              ElementsAre(Pair("t_count,desk=7,floor=1,sensor=b1,tenant=acme", 1),
                          Pair("t_count,floor=1,sensor=a1,tenant=acme", 1)));
}

}  // namespace
}  // namespace grove
