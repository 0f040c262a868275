#include "model/campus/campus_file.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "campus/user_error.h"
#include "model/campus/json_value.h"
#include "model/campus/lookup.h"
#include "model/campus/segment_texts.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(CampusFile, NumbersEverythingInFileOrder) {
  const Campus campus = parse_campus(two_floors);
  const SensorIndex index(campus);
  EXPECT_EQ(index.find("t.2"), 2U);
  EXPECT_EQ(index.find("roof"), 4U);
  EXPECT_EQ(index.find("t"), std::nullopt);
  EXPECT_EQ(find_node(campus, "hub"), collector_node);
  EXPECT_EQ(find_segment(campus, "bus2"), 1U);
  EXPECT_THAT(campus.segments[0].sensors, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(campus.segments[0].relays, ElementsAre(1, 2));
  EXPECT_EQ(campus.metrics[0].steps, 16'500U);
  EXPECT_EQ(campus.links[1].mbps, 0.5);
  ASSERT_EQ(campus.series.size(), 3U);
  EXPECT_EQ(campus.series[0].sensor_count, 3U);
  EXPECT_EQ(campus.series[1].group, (Tags{{"floor", "0"}}));
  EXPECT_EQ(campus.series[2].group, (Tags{{"floor", "2"}}));
  EXPECT_EQ(sensor_tags(campus, 3), (Tags{{"floor", "0"}, {"zone", "z"}}));
}

TEST(CampusFile, IsCutOnlyBetweenSegments) {
  const SegmentTexts texts = cut_out_segments(
      "{\"x\": {\"segments\": [0]}, \"segments\" /* \"a\" [ */ : [{\"a\\\"],\": [1, 2]}, // ],\n\"\\\\\"], "
      "\"y\": [3]}");
  EXPECT_THAT(texts.segments, ElementsAre("{\"a\\\"],\": [1, 2]}", " // ],\n\"\\\\\""));
  EXPECT_EQ(texts.rest, R"({"x": {"segments": [0]}, "segments" /* "a" [ */ : [], "y": [3]})");
}

TEST(CampusFile, IsNeverMendedByBeingReadInPieces) {
  for (std::size_t at = 0; at < two_floors.size(); ++at) {
    for (const char* wrong : {"", ",", "]", "}", "[", "\"", "/", "/*", "\\"}) {
      const std::string json = std::string(two_floors).replace(at, 1, wrong);
      try {
        parse_json(json);
      } catch (const UserError& error) {
        ASSERT_THAT([&] { read_campus_file(json); },
                    testing::ThrowsMessage<UserError>(testing::StrEq(error.what())));
      }
    }
  }
}

TEST(CampusFile, NumbersKeepDigitsThatADoubleWouldLose) {
  const Campus campus = parse_campus(replaced(
      two_floors, R"("min": -40, "max": 125, "resolution": 0.01)",
      R"("min": 100000000000000000000.000001, "max": 100000000000000000001, "resolution": 1e-6, "error_codes": [85.0])"));
  EXPECT_EQ(to_string(campus.metrics[0].min), "100000000000000000000.000001");
  EXPECT_EQ(campus.metrics[0].steps, 999'999U);
  EXPECT_THAT(campus.metrics[0].error_codes, ElementsAre(Decimal{85, 0}));
}

TEST(CampusFile, OptionalFieldsSurviveWritingAndReading) {
  const std::string json = replaced(
      "\xef\xbb\xbf" + two_floors, R"("name": "two-floors",)",
      R"("grace_s": 0.5, "round_ms": 2.5, "retention_s": 86400, /* site */ "addresses": {"f1": "a:1"}, "x-new": [1],)");
  const Campus campus = parse_campus(to_json(read_campus_file(json)));
  EXPECT_EQ(campus.grace, 500'000);
  EXPECT_EQ(campus.round_period, 2'500);
  EXPECT_EQ(campus.retention, 86'400 * second);
  EXPECT_EQ(campus.addresses.at("f1"), "a:1");
  EXPECT_EQ(encode_numbered(campus), encode_numbered(parse_campus(json)));
}

TEST(CampusFile, KeepsCoarserResultsNoShorterThanFinerOnes) {
  const auto with = [](const std::string& fields) {
    const std::string json = replaced(two_floors, R"("name": "two-floors")", fields);
    return decode_numbered(encode_numbered(parse_campus(to_json(read_campus_file(json)))));
  };
  const Campus campus = with(R"("retention_s": 1, "minute_retention_s": 2, "hour_retention_s": 3)");
  EXPECT_EQ(campus.minute_retention, 2 * second);
  EXPECT_EQ(campus.hour_retention, 3 * second);
  EXPECT_EQ(with(R"("backup_folder": "/b")").backup_folder, "/b");
  for (const char* fields : {R"("minute_retention_s": 2)", R"("retention_s": 3, "minute_retention_s": 2)",
                             R"("retention_s": 1, "hour_retention_s": 3)", R"("backup_folder": "b")"})
    EXPECT_THROW(with(fields), UserError) << fields;
}

TEST(CampusFile, MetricsAndGroupsThatDifferOnlyInUnicodeFormAreOne) {
  std::string json = replaced(two_floors, R"("floor": "1")", R"("floor": "caf\u00e9")");
  json = replaced(json, R"("floor": 2)", R"("floor": "cafe\u0301")");
  json = replaced(replaced(json, "humidity", R"(humidit\u00e9)"), "humidity", R"(humidite\u0301)");
  const Campus campus = parse_campus(json);
  ASSERT_EQ(campus.series.size(), 2U);
  EXPECT_EQ(campus.series[0].group.at("floor"), "caf\u00e9");
  EXPECT_EQ(campus.series[0].sensor_count, 4U);
}

TEST(CampusFile, AWrongFileGetsAMessageWithTheEntryAndTheCause) {
  const struct {
    std::string from, to, message;
  } cases[] = {
      {R"("hub",)", R"("hub")", "broken JSON: parse error at line 7"},
      {R"("b": "f2")", R"("b": "f3")", R"(link "f1 - f3": unknown relay "f3")"},
      {R"("b": "f2")", R"("b": "f1")", "joins a node to itself"},
      {R"("b": "f2")", R"("b": "hub")", R"(link "f1 - hub": duplicate link)"},
      {"0.5", "0", R"(link "f1 - f2": "mbps" is 0)"},
      {"0.5", R"("fast")", R"(links[1]: "mbps" must be a number, not "fast")"},
      {R"(["f1", "f2"])", R"(["f1", "f2", "f1"])", R"(relay "f1": duplicate name)"},
      {R"(["f1", "f2"])", R"(["f1", "f2", "../x"])", R"(relay "../x": the name must start with a letter)"},
      {R"(["f2"])", R"(["f9"])", R"(segment "bus2": unknown relay "f9")"},
      {R"(["f2"])", R"(["hub"])", "is the collector, not a relay"},
      {R"(["f2"])", "[]", "no path"},
      {R"(, {"a": "f1", "b": "f2", "mbps": 0.5})", "", R"(sensor "roof" has no path to the collector)"},
      {"bus2", "bus1", R"(segment "bus1": duplicate name)"},
      {"roof", "t.1", R"(sensor "t.1": duplicate name, in segment "bus1" and again in segment "bus2")"},
      {"roof", R"(a\nb)", "control character"},
      {R"("metric": "humidity")", R"("metric": "rh")", R"(sensor "lobby": unknown metric "rh")"},
      {R"("metric": "humidity", )", "", R"(segments[0] ("bus1"), sensors[1] ("lobby"): "metric" is missing)"},
      {R"({"floor": 2})", "{}", R"(sensor "roof": the "group_by" tag "floor" is missing)"},
      {R"("count": 3)", R"("count": 2.5)", R"("count" is 2.5)"},
      {R"("count": 3)", R"("count": 1e12)", "limit of 4000000 sensors"},
      {R"("count": 3)", R"("count": 4000000)", "4000002 sensors, past the limit"},
      {R"("count": 3)", R"("count": 3, "count": 4)", R"("count" is given twice)"},
      {"125", "-40", R"(metric "temperature": "max" must be above "min")"},
      {"125", "1e18", R"(metric "temperature": its sums could overflow)"},
      {"125", "1e300", "could overflow"},
      {"0.01", "0", R"("resolution" must be above 0)"},
      {R"("group_by")", R"("round_ms": 0.5, "group_by")", R"("round_ms" must be from 1)"},
      {"group_by", "groupby", R"(the campus: unknown field "groupby": did you mean "group_by"?)"},
      {"{", R"({"retention": 5,)", R"(did you mean "retention_s"?)"},
      {"125", R"(125, "error_code": [85])",
       R"(("temperature"): unknown field "error_code": did you mean "error_codes"?)"},
      {R"("mbps": 100)", R"("Mpbs": 100)", R"(links[0]: unknown field "Mpbs": did you mean "mbps"?)"},
      {R"("tags")", R"("tag")", R"(segments[0] ("bus1"): unknown field "tag": did you mean "tags"?)"},
      {R"("count": 3)", R"("error_codes": [85])", "it belongs to a metric, not to a sensor"},
      {R"("count": 3)", R"("serial": null)",
       R"(a sensor has name, metric, count, tags, hold_s, unit, scale, offset. Fields of your own)"},
      {R"(["floor"])", std::string(100, '['), "nests deeper"},
  };
  for (const auto& wrong : cases) {
    EXPECT_THAT(user_error_of([&] { parse_campus(replaced(two_floors, wrong.from, wrong.to)); }),
                HasSubstr(wrong.message));
  }
  EXPECT_THAT(user_error_of([] { load_campus("no/such.json"); }), HasSubstr("no/such.json: No such file"));
}

}  // namespace
}  // namespace grove
