// A point list with meters, and without a list of links.
#include <gmock/gmock.h>

#include "admin/import/import.h"
#include "campus/two_floors.h"
#include "campus/user_error.h"
#include "tabular/scratch_file.h"

namespace grove {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string points =
    "sensor,metric,Site,unit,min,max,resolution,Kind,per sensor,period\n"
    "a,power,North,kW,0,100,1,Additive,TRUE,60\n"
    "b,power,north,,,,,,,900\n"
    "c,energy,South,kWh,0,100000,1,counter,no,900\n";

struct Imported {
  explicit Imported(const std::string& list, ImportOptions options = {}) {
    const ScratchFile scratch(list);
    options.points_file = scratch.path();
    file = import_campus(options, listed);
    campus = build_campus(file);
  }

  Listed listed;
  CampusFile file;
  Campus campus;
};

TEST(FirstCampus, EachSiteGetsARelayWithALinkToTheCollector) {
  const Imported made(points, {.link_mbps = 2});
  EXPECT_THAT(made.file.relays, ElementsAre("North", "South"));
  ASSERT_EQ(made.file.links.size(), 2U);
  for (const auto& link : made.file.links)
    EXPECT_EQ(std::pair(link.b, link.mbps), std::pair(made.file.collector, 2.0));
  EXPECT_EQ(made.file.segments[0].tags.at("site"), "North");
  EXPECT_THAT(made.listed.notes,
              Contains(HasSubstr(R"(the column "Site": 2 relays, with a link of 2 Mbit/s)")));
}

TEST(FirstCampus, AColumnOfRelaysComesFirstAndAListWithoutSitesHasOne) {
  EXPECT_THAT(
      Imported("sensor,metric,site,relay,min,max,resolution\na,t,x,r,0,9,1\nb,t,y,r,,,\n").file.relays,
      ElementsAre("r"));
  EXPECT_THAT(Imported("sensor,metric,min,max,resolution\na,t,0,9,1\n").file.relays, ElementsAre("site"));
}

TEST(FirstCampus, AnySiteGetsARelayOfItsOwn) {
  std::string list = "sensor,metric,building,min,max,resolution\n";
  std::string long_name;
  for (int letters = 0; letters < 60; ++letters) long_name += "é";
  const std::vector<std::string> sites{"A/1", "A:1",     "collector",    "Collector-1",
                                       "../", long_name, long_name + "x"};
  for (const std::string& site : sites) list += "s" + std::to_string(list.size()) + ",t," + site + ",0,9,1\n";
  const Imported made(list);
  EXPECT_THAT(made.file.relays, ElementsAre("A-1", "A-1-2", "collector-site", "Collector-1-site", "site",
                                            long_name.substr(0, 50), long_name.substr(0, 50) + "-2"));
}

TEST(FirstCampus, ARowWithoutItsSiteIsRefused) {
  EXPECT_THAT(user_error_of([] { Imported made(replaced(points, "north", "")); }),
              HasSubstr(R"("Site" is empty)"));
}

TEST(FirstCampus, TheLinksOfAnEarlierFileStay) {
  const Imported made(points, {.earlier_relays = {"hub", "North"},
                               .earlier_links = {{"hub", "collector", 100}, {"North", "hub", 5}}});
  EXPECT_THAT(made.file.relays, ElementsAre("hub", "North", "South"));
  ASSERT_EQ(made.file.links.size(), 3U);
  EXPECT_EQ(made.file.links[1].b, "hub");
}

TEST(FirstCampus, KindsComeFromTheirColumnsAndOnlyALoadIsHeld) {
  const Campus campus = Imported(points).campus;
  EXPECT_EQ(campus.metrics[0].kind, MetricKind::additive);
  EXPECT_TRUE(campus.metrics[0].per_sensor);
  EXPECT_EQ(campus.metrics[1].kind, MetricKind::counter);
  EXPECT_FALSE(campus.metrics[1].per_sensor);
  EXPECT_EQ(campus.sensors[1].hold, 2700 * second);
  EXPECT_EQ(campus.sensors[2].hold, 0);
}

TEST(FirstCampus, AWrongKindOrFlagIsNamed) {
  const auto error_with = [](std::string_view from, std::string_view to) {
    return user_error_of([&] { Imported made(replaced(points, from, to)); });
  };
  EXPECT_THAT(error_with("counter", "meter"), HasSubstr(R"(the kind "meter" is none of)"));
  EXPECT_THAT(error_with("TRUE", "each"), HasSubstr("must have yes or no"));
  EXPECT_THAT(error_with(",,,,,,,900", ",,,,,counter,,900"), HasSubstr(R"(but "Additive" on line 2)"));
}

TEST(FirstCampus, AColumnOfOtherKindsStaysATag) {
  const Imported made("sensor,metric,kind,min,max,resolution\na,t,wall,0,9,1\nb,t,duct,,,\n");
  EXPECT_EQ(made.file.segments[0].sensors[1].tags.at("kind"), "duct");
  EXPECT_THAT(made.listed.notes, Contains(HasSubstr("only a tag")));
}

}  // namespace
}  // namespace grove
