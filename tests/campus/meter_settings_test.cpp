#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "campus/user_error.h"
#include "model/campus/campus_file.h"

namespace grove {
namespace {

using testing::HasSubstr;

std::string with(std::string_view setting) {
  return replaced(R"({"name": "site", "group_by": ["floor"], "collector": "collector", "relays": ["r"],
    "metrics": [{"name": "energy", "unit": "kWh", "min": 0, "max": 1000, "resolution": 1, SETTING}],
    "links": [{"a": "r", "b": "collector", "mbps": 1}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 1, "tags": {"floor": "1"}, "sensors": [
      {"name": "m", "metric": "energy", "count": 2}, {"name": "main", "metric": "energy"}]}]})",
                  "SETTING", setting);
}

TEST(MeterSettings, PerSensorNamesEachSensorInItsGroup) {
  const Campus campus = parse_campus(with(R"("per_sensor": true)"));
  ASSERT_EQ(campus.series.size(), 3U);
  for (const Sensor& sensor : campus.sensors)
    EXPECT_EQ(campus.series[sensor.series].group, (Tags{{"floor", "1"}, {"sensor", sensor.name}}));
}

TEST(MeterSettings, AdditiveSensorsShareASeries) {
  EXPECT_EQ(parse_campus(with(R"("kind": "additive")")).series.size(), 1U);
}

TEST(MeterSettings, EachCounterKeepsItsOwnSeriesThroughEdits) {
  const std::string text = with(R"("kind": "counter")");
  const Campus first = parse_campus(text);
  ASSERT_EQ(first.series.size(), 3U);
  for (const Series& series : first.series) EXPECT_EQ(series.group, (Tags{{"floor", "1"}}));

  const Campus fewer = apply_edit(first, parse_campus(replaced(text, R"("count": 2)", R"("count": 1)")));
  const Campus more = apply_edit(decode_numbered(encode_numbered(fewer)),
                                 parse_campus(replaced(text, R"("count": 2)", R"("count": 3)")));
  std::map<std::string, SeriesId> in_service;
  for (const SensorId id : more.segments[0].sensors)
    in_service[more.sensors[id].name] = more.sensors[id].series;
  EXPECT_EQ(in_service, (std::map<std::string, SeriesId>{{"m.0", 0}, {"m.1", 1}, {"main", 2}, {"m.2", 3}}));
}

TEST(MeterSettings, ANewMeterTakesNoSeriesFromOneThatHadItsSpelling) {
  const std::string text = with(R"("kind": "counter")");
  const auto edited = [&](const Campus& campus, std::string_view names) {
    return apply_edit(campus, parse_campus(replaced(text, R"("main")", names)));
  };
  const Campus respelt = edited(parse_campus(text), R"("Main")");
  const std::string_view both = R"("Main", "metric": "energy"}, {"name": "main")";
  const Campus added = edited(respelt, both);
  const SeriesId own = added.sensors.back().series;
  EXPECT_EQ(std::ranges::count(added.sensors, own, &Sensor::series), 1);
  EXPECT_EQ(edited(added, both).sensors.size(), added.sensors.size());
}

TEST(MeterSettings, TheyAreWrittenAndStored) {
  const std::string written = to_json(read_campus_file(with(R"("kind": "counter", "per_sensor": true)")));
  const Metric metric = decode_numbered(encode_numbered(parse_campus(written))).metrics[0];
  EXPECT_EQ(metric.kind, MetricKind::counter);
  EXPECT_TRUE(metric.per_sensor);
}

TEST(MeterSettings, ACampusWithoutThemIsStoredAsBefore) {
  EXPECT_EQ(encode_numbered(parse_campus(with(R"("kind": "plain", "per_sensor": false)")))[0], 2);
}

TEST(MeterSettings, AnotherKindIsAnotherDefinition) {
  const Campus next =
      apply_edit(parse_campus(with(R"("kind": "plain")")), parse_campus(with(R"("kind": "additive")")));
  ASSERT_EQ(next.metrics.size(), 2U);
  EXPECT_EQ(next.metrics[0].kind, MetricKind::plain);
}

TEST(MeterSettings, MistakesAreNamed) {
  EXPECT_THAT(user_error_of([] { parse_campus(with(R"("kind": "meter")")); }),
              HasSubstr(R"("kind" must be "additive", "counter" or "plain", not "meter")"));
  EXPECT_THAT(user_error_of([] { parse_campus(with(R"("per_sensor": "yes")")); }),
              HasSubstr("true or false"));
  const std::string clash = replaced(replaced(with(R"("per_sensor": true)"), R"(["floor"])", R"(["sensor"])"),
                                     R"({"floor": "1"})", R"({"sensor": "pt100"})");
  EXPECT_THAT(user_error_of([&] { parse_campus(clash); }), HasSubstr("rename that tag"));
}

}  // namespace
}  // namespace grove
