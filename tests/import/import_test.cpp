#include "admin/import/import.h"

#include <gmock/gmock.h>

#include <sstream>

#include "admin/import/merge.h"
#include "campus/two_floors.h"
#include "campus/user_error.h"
#include "model/campus/lookup.h"
#include "tabular/scratch_file.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

const std::string points =
    "sensor,metric,relay,backup,count,floor,room,unit,min,max,resolution,error_codes\n"
    "lobby-t,temperature,f1,f2,,1,lobby,degC,-40,125,0.01,85 -127\n"
    "desk,temperature,f1,,3,1,office,,,,,\n"
    "roof-co2,co2,f2,,1,2,,ppm,0,5000,1,\n";
const std::string links = "a,b,mbps\nf1,collector,1000\nf1,f2,0.5\n";

CampusFile file_from(const ImportOptions& options) {
  Listed listed;
  return import_campus(options, listed);
}

Campus imported(const std::string& point_list, const std::string& link_list) {
  const ScratchFile points_file(point_list);
  const ScratchFile links_file(link_list);
  return build_campus(
      file_from({.points_file = points_file.path(), .links_file = links_file.path(), .group_by = {"Floor"}}));
}

TEST(Import, RefusesErrorCodesThatCanBeReadInTwoWays) {
  for (const char* codes : {R"("9999,65535")", R"("85,99")", R"("65,535")", "10 000"})
    EXPECT_THAT(user_error_of([&] { imported(replaced(points, "85 -127", codes), links); }),
                HasSubstr("two ways"));
  EXPECT_THAT(imported(replaced(points, "85 -127", R"("85, 99")"), links).metrics[0].error_codes,
              ElementsAre(Decimal{85}, Decimal{99}));
  const Campus campus =
      imported("sensor;metric;relay;floor;min;max;resolution;error_codes\nx;t;f1;1;0;9;0,1;-99,9\n", links);
  EXPECT_THAT(campus.metrics[0].error_codes, ElementsAre(Decimal{-999, 1}));
}

TEST(Import, TakesAMetricsBandsFromOneOfItsRows) {
  const std::string list =
      "sensor;metric;relay;floor;min;max;resolution;Bands\nx;t;f1;1;0;40;0,1;\ny;t;f1;1;;;;19,5 24\n";
  EXPECT_THAT(imported(list, links).metrics[0].bands, ElementsAre(Decimal{195, 1}, Decimal{24}));
  EXPECT_THAT(user_error_of([&] { imported(replaced(list, "19,5 24", "24 19"), links); }),
              HasSubstr("the edge 19"));
}

TEST(Import, RefusesAnOffsetInAnotherUnit) {
  const std::string list =
      "sensor,metric,relay,floor,min,max,resolution,unit,offset (°F)\nx,t,f1,1,0,9,0.1,°C,1.8\n";
  EXPECT_THAT(user_error_of([&] { imported(list, links); }), HasSubstr("another unit"));
  EXPECT_EQ(imported(replaced(list, "°F", "°C"), links).sensors[0].calibration->offset, (Decimal{18, 1}));
}

TEST(Import, LetsNoMovedSensorTakeItsNeighboursTags) {
  CampusFile file = read_campus_file(two_floors);
  std::swap(file.segments[0].sensors[0], file.segments[1].sensors[0]);
  const Campus with_column = parse_campus(
      merge_campus_files(two_floors, to_json(file), {.fields = {"segments.relays"}, .tags = {"floor"}}));
  EXPECT_THAT(sensor_tags(with_column, *SensorIndex(with_column).find("roof")),
              ElementsAre(Pair("floor", "1")));
  for (auto& segment : file.segments) segment.tags.clear();
  EXPECT_THAT(user_error_of([&] { merge_campus_files(two_floors, to_json(file), {}); }),
              HasSubstr(R"(the tag "floor")"));
}

TEST(Import, LetsNoMovedSensorGainATagUnseen) {
  CampusFile file = read_campus_file(two_floors);
  file.segments[0].tags["owner"] = "acme";
  const std::string earlier = to_json(file);
  file.segments[0].tags.erase("owner");
  file.segments[0].sensors.push_back(file.segments[1].sensors[0]);
  file.segments[1].sensors[0].name = "successor";
  EXPECT_THAT(user_error_of([&] { merge_campus_files(earlier, to_json(file), {.tags = {"floor"}}); }),
              HasSubstr(R"(the tag "owner")"));
  EXPECT_NO_THROW(merge_campus_files(earlier, to_json(file), {.tags = {"floor", "owner"}}));
}

TEST(Import, MakesSegmentsMetricsAndTags) {
  const Campus campus = imported(points, links);
  EXPECT_EQ(SensorIndex(campus).find("desk.2"), 3U);
  EXPECT_EQ(SensorIndex(campus).find("roof-co2"), 4U);
  EXPECT_EQ(campus.segments[0].name, "f1-bus");
  EXPECT_THAT(campus.segments[0].relays, ElementsAre(1, 2));
  EXPECT_EQ(campus.segments[0].tags, (Tags{{"floor", "1"}}));
  EXPECT_EQ(sensor_tags(campus, 1), (Tags{{"floor", "1"}, {"room", "office"}}));
  EXPECT_THAT(campus.metrics[0].error_codes, ElementsAre(Decimal{85}, Decimal{-127}));
  EXPECT_EQ(campus.metrics[1].steps, 5000U);
  EXPECT_EQ(campus.series[0].sensor_count, 4U);
  EXPECT_EQ(campus.links[1].mbps, 0.5);
}

TEST(Import, ASpreadsheetsExportGivesTheSameCampus) {
  const Campus campus = imported(
      "\xef\xbb\xbfPoint list, May\r\n\r\n"
      "Point name;Type;Relay;Backup relay;Count;FLOOR;Room;Unit;Min;Max;Resolution;Error codes\r\n"
      "lobby-t;temperature;F1;F2;;1;lobby;degC;-40;125;0,01;\"85, -127\"\r\n;;;\r\n"
      "desk;Temperature;f1;;3;1.0;office;degC;-40,0;;;\r\n"
      "roof-co2;co2;f2;;;2;;ppm;0;5.000;1\r\n",
      "From\tTo\tSpeed (kbit/s)\nf1\tCollector\t1 Gbps\nf1\tf2\t500\nF2\tF1\t0.5M\n");
  EXPECT_EQ(encode_numbered(campus), encode_numbered(imported(points, links)));
}

TEST(Import, PointsOutARelayThatIsProbablyMisspelt) {
  const ScratchFile points_file(points);
  const ScratchFile links_file(links + "f2,colector,10\n");
  EXPECT_THAT(dead_end_relays(file_from({points_file.path(), links_file.path()})), ElementsAre("colector"));
}

TEST(Import, PointsOutAMetricThatIsProbablyMisspelt) {
  const auto lookalikes_with = [](const std::string& metrics) {
    std::string list = points;
    std::istringstream names(metrics);
    for (std::string name; names >> name;)
      list.append(name).append("-x,").append(name).append(",f2,,,2,,,0,9,1,\n");
    const ScratchFile points_file(list);
    const ScratchFile links_file(links);
    return lookalike_metrics(file_from({points_file.path(), links_file.path()}));
  };
  for (const char* slip : {"temprature", "temperatures", "Temperatuer", "temperoture"}) {
    EXPECT_THAT(lookalikes_with(slip), ElementsAre(Pair(slip, "temperature")));
  }
  EXPECT_THAT(lookalikes_with("CO-2"), ElementsAre(Pair("CO-2", "co2")));
  EXPECT_THAT(lookalikes_with("co no2 pm10 pm25 voltage_l1 voltage_l2 temperature2"), ElementsAre());
}

TEST(Import, NamesAndUnitsAreOneInAnySpelling) {
  const ScratchFile points_file(
      "sensor,metric,relay,unit,min,max,step\n"
      "a,temp\u00e9rature,f1,°C,0,9,1\nb,tempe\u0301rature,f1,degC\n");
  const ScratchFile links_file(links);
  EXPECT_EQ(file_from({points_file.path(), links_file.path()}).metrics.size(), 1U);
}

TEST(Import, AMistakeGetsItsLineAndCause) {
  const auto in_points = [](std::string_view from, std::string_view to) {
    return user_error_of([&] { imported(replaced(points, from, to), links); });
  };
  EXPECT_THAT(in_points("desk", "lobby-t"), HasSubstr(R"(line 3: line 2 already has the sensor "lobby-t")"));
  EXPECT_THAT(in_points("co2,f2", "co2,f3"), HasSubstr(R"(line 4: the relay "f3" has no link)"));
  EXPECT_THAT(in_points("office,", "office,kW"),
              HasSubstr(R"(line 3: the unit "kW" cannot be converted to "degC")"));
  EXPECT_THAT(in_points("office,,", "office,degF,-40"),
              HasSubstr(R"(line 3: "unit" of "temperature" is "degF" here, but "degC" on line 2)"));
  EXPECT_THAT(in_points("5000", ""), HasSubstr(R"(line 4: metric "co2": one of its rows must fill)"));
  EXPECT_THAT(in_points("5000", "high"), HasSubstr(R"(line 4: "high" in column "max" is not a number)"));
  EXPECT_THAT(in_points("3,1,", "3,,"), HasSubstr(R"(line 3: column "floor" is empty)"));
  EXPECT_THAT(in_points("floor", "level"), HasSubstr(R"(--group-by names "Floor")"));
  EXPECT_THAT(in_points("min", "min (°F)"), HasSubstr(R"(line 2: metric "temperature" is in "degC")"));
  EXPECT_THAT(in_points("relay", "hub"), HasSubstr(R"(no header with the column "relay")"));
  EXPECT_THAT(in_points("room", "Max"), HasSubstr("twice"));
  EXPECT_THAT(in_points("degC",
                        "\xb0"
                        "C"),
              HasSubstr("not UTF-8"));

  const auto in_links = [](std::string_view from, std::string_view to) {
    return user_error_of([&] { imported(points, replaced(links, from, to)); });
  };
  EXPECT_THAT(in_links("collector", "hub"), HasSubstr("--collector"));
  EXPECT_THAT(in_links("0.5", "5 MB/s"), HasSubstr(R"(line 3: the unit "MB/s")"));
  EXPECT_THAT(in_links("0.5", "0.5\nf2,f1,1"), HasSubstr("line 4: line 3 gives this link another rate"));
  EXPECT_THAT(in_links("f1,f2", "f3,f2"), HasSubstr(R"(sensor "roof-co2" has no path)"));
}

}  // namespace
}  // namespace grove
