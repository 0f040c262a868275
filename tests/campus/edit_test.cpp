#include <gmock/gmock.h>

#include <random>

#include "base/bytes.h"
#include "campus/two_floors.h"
#include "campus/user_error.h"
#include "model/campus/campus_file.h"
#include "model/campus/lookup.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Campus edited(const Campus& current, std::string_view from, std::string_view to) {
  return apply_edit(current, parse_campus(replaced(two_floors, from, to)));
}

TEST(Edit, TheSameFileChangesOnlyTheVersion) {
  const Campus first = parse_campus(two_floors);
  Campus next = apply_edit(first, first);
  EXPECT_EQ(std::exchange(next.version, 1), 2U);
  EXPECT_EQ(encode_numbered(next), encode_numbered(first));
}

TEST(Edit, IdsAreNeverReused) {
  const Campus fewer = edited(parse_campus(two_floors), R"("count": 3)", R"("count": 2)");
  EXPECT_EQ(fewer.sensors[2].retired_in, 2U);
  EXPECT_EQ(fewer.series[0].sensor_count, 2U);
  const Campus more = edited(fewer, R"("count": 3)", R"("count": 4)");
  EXPECT_THAT(more.segments[0].sensors, ElementsAre(0, 1, 3, 5, 6));
  EXPECT_EQ(SensorIndex(more).find("t.2"), 5U);
  EXPECT_EQ(more.sensors[2].retired_in, 2U);
  EXPECT_EQ(more.sensors[5].added_in, 3U);
}

TEST(Edit, AChangedRangeIsANewMetricButNewErrorCodesAreNot) {
  const Campus first = parse_campus(two_floors);
  const Campus wider = edited(first, "125", "200");
  EXPECT_EQ(wider.metric_of(0).steps, 16'500U);
  EXPECT_EQ(wider.metric_of(*SensorIndex(wider).find("t.0")).steps, 24'000U);
  EXPECT_EQ(SensorIndex(wider).find("lobby"), 3U);
  const Campus coded = edited(first, "125", R"(125, "error_codes": [85])");
  EXPECT_EQ(coded.sensors.size(), first.sensors.size());
  EXPECT_EQ(coded.metric_of(0).error_codes.size(), 1U);
}

Campus with_bands(const std::vector<Decimal>& bands) {
  CampusFile file = read_campus_file(two_floors);
  file.metrics[0] = {
      .name = file.metrics[0].name, .min = {-10}, .max = {403, 1}, .resolution = {5, 1}, .bands = bands};
  return parse_campus(to_json(file));
}

TEST(Bands, BeginAtTheFirstReadingThatIsNotBelowTheirEdge) {
  const Campus campus = decode_numbered(encode_numbered(with_bands({{-999, 2}, {20}, {2001, 2}, {40}})));
  EXPECT_THAT(campus.metrics[0].band_edges, testing::ElementsAre(1, 60, 61, 100));
}

TEST(Bands, EachMustBeAbleToHaveAReading) {
  for (const std::vector<Decimal>& bands : std::vector<std::vector<Decimal>>{
           {{-10}}, {{402, 1}}, {{24}, {20}}, {{201, 1}, {202, 1}}, std::vector<Decimal>(64)})
    EXPECT_THAT(user_error_of([&] { with_bands(bands); }), testing::HasSubstr("\"bands\""));
}

TEST(Edit, OtherBandsAreANewMetric) {
  const Campus campus = with_bands({{20}, {24}});
  EXPECT_EQ(apply_edit(campus, with_bands({{20}, {24}})).metrics.size(), campus.metrics.size());
  EXPECT_EQ(apply_edit(campus, with_bands({{20}, {25}})).metrics.size(), campus.metrics.size() + 1);
}

TEST(Edit, RelaysAndSegmentsKeepTheirIdsWhateverTheOrder) {
  const Campus added = edited(parse_campus(two_floors), R"(["f1", "f2"])", R"(["f0", "f2", "f1"])");
  EXPECT_EQ(find_node(added, "f0"), 3U);
  EXPECT_EQ(added.links[0].a, 1U);
  EXPECT_THAT(added.segments[0].relays, ElementsAre(1, 2));
  const Campus renamed = edited(added, "bus2", "bus3");
  EXPECT_TRUE(renamed.nodes[3].retired);
  EXPECT_TRUE(renamed.segments[1].relays.empty());
  EXPECT_THAT(renamed.segments[2].sensors, ElementsAre(5));
}

TEST(Edit, ANameThatReturnsHasANewKeyGeneration) {
  const Campus first = parse_campus(two_floors);
  Campus campus = first;
  for (int visit = 0; visit < 2; ++visit) {
    campus = edited(edited(campus, R"(["f1", "f2"])", R"(["f1", "f2", "f3"])"), "bus2", "bus3");
    campus = decode_numbered(encode_numbered(apply_edit(campus, first)));
  }
  EXPECT_EQ(campus.segments[0].key_generation, 0U);
  EXPECT_EQ(campus.segments[1].key_generation, 2U);
  EXPECT_EQ(campus.nodes[2].key_generation, 0U);
  EXPECT_EQ(campus.nodes[3].key_generation, 1U);
}

TEST(Edit, AnotherUnicodeFormChangesNoSeries) {
  const auto spelt = [](const std::string& accent) {
    std::string json = replaced(two_floors, R"("floor": "1")", R"("floor": "caf)" + accent + '"');
    const std::string metric = "humidit" + accent;
    json = replaced(replaced(json, "humidity", metric), "humidity", metric);
    return parse_campus(json);
  };
  const Campus first = spelt("\u00e9");
  Campus next = apply_edit(first, spelt("e\u0301"));
  next.version = first.version;
  EXPECT_EQ(encode_numbered(next), encode_numbered(first));
}

TEST(Edit, StoredSeriesThatDifferOnlyInUnicodeFormKeepTheirSensors) {
  const Campus file = parse_campus(replaced(two_floors, R"("floor": "1")", R"("floor": "caf\u00e9")"));
  Campus stored = file;
  stored.sensors[1].series = stored.series.size();
  stored.series.push_back({stored.series[0].metric, {{"floor", "cafe\u0301"}}, 1});
  const Campus next = apply_edit(stored, file);
  EXPECT_EQ(next.sensors.size(), stored.sensors.size());
  EXPECT_EQ(next.series.back().sensor_count, 1U);
}

TEST(Edit, ARespeltSensorKeepsItsLastingName) {
  const auto named = [](const std::vector<std::string>& names) {
    Campus campus = parse_campus(two_floors);
    for (std::size_t id = 0; id < names.size(); ++id) campus.sensors[id].name = names[id];
    return campus;
  };
  Campus campus = named({"a b", "twin", "Twin"});
  const auto edit = [&](const std::vector<std::string>& names) {
    campus = decode_numbered(encode_numbered_for_sources(apply_edit(campus, named(names))));
    std::vector<std::string> lasting;
    lasting.reserve(names.size());
    for (const std::string& name : names)
      lasting.emplace_back(campus.lasting_name(*SensorIndex(campus).find(name)));
    return lasting;
  };
  EXPECT_THAT(edit({"x", "y", "z"}), testing::ElementsAre("x", "y", "z"));
  EXPECT_EQ(encode_numbered(campus).front(), 2);
  EXPECT_THAT(edit({"A_B", "TWIN", "Twin"}), testing::ElementsAre("a b", "twin", "Twin"));
  EXPECT_THAT(edit({"A_B", "a b", "Twin"}), testing::ElementsAre("a b", testing::Ne("a b"), "Twin"));
  EXPECT_THAT(edit({"a_b", "a b", "twin"}), testing::ElementsAre("a b", testing::Ne("a b"), "twin"));
}

TEST(Edit, TheClockCannotChange) {
  EXPECT_THAT(user_error_of([] { edited(parse_campus(two_floors), "{", R"({"round_ms": 50,)"); }),
              HasSubstr(R"("round_ms" must stay 25)"));
}

TEST(Edit, RemovedSensorsLeaveRoomForTheMostInServiceUnlessSumsCouldOverflow) {
  const auto after_removals = [](const Campus& written) {
    Campus campus = written;
    campus.sensors.reserve(campus.sensors.size() + (1 << 22));
    for (int count = 0; count < 1 << 22; ++count) campus.sensors.push_back({.name = "gone", .retired_in = 1});
    return campus;
  };
  const Campus moved = edited(after_removals(parse_campus(two_floors)), "bus2", "bus3");
  EXPECT_EQ(SensorIndex(moved).find("roof"), 5 + (1 << 22));
  const Campus fine = parse_campus(replaced(two_floors, R"("min": -40, "max": 125, "resolution": 0.01)",
                                            R"("min": 0, "max": 9007199254740992, "resolution": 1)"));
  EXPECT_THAT(user_error_of([&] { apply_edit(after_removals(fine), fine); }), HasSubstr("could overflow"));
}

TEST(StoredForm, KeepsIdsAndRetiredEntriesAndStaysSmall) {
  const Campus campus =
      edited(edited(parse_campus(two_floors), R"("count": 3)", R"("count": 100000)"), "bus2", "bus3");
  const Campus decoded = decode_numbered(encode_numbered(campus));
  ASSERT_EQ(decoded.sensors.size(), campus.sensors.size());
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    ASSERT_EQ(decoded.sensors[id].name, campus.sensors[id].name);
    ASSERT_EQ(decoded.sensors[id].retired_in, campus.sensors[id].retired_in);
    ASSERT_EQ(sensor_tags(decoded, id), sensor_tags(campus, id));
  }
  EXPECT_EQ(decoded.segments[0].sensors, campus.segments[0].sensors);
  EXPECT_LT(encode_numbered(campus).size(), 400U);
}

TEST(StoredForm, KeepsAnEditedOutage) {
  const Campus first = parse_campus(two_floors);
  EXPECT_EQ(first.outage, 3600 * second);
  EXPECT_EQ(decode_numbered(encode_numbered(edited(first, "{", R"({"outage_s": 2.5,)"))).outage, 2'500'000);
  EXPECT_EQ(edited(first, "{", R"({"grace_s": 7200,)").outage, 7200 * second);
}

TEST(StoredForm, FormatOneOpensWithTheDefaultOutage) {
  const std::string stored = encode_numbered(parse_campus(two_floors));
  Bytes outage;
  ByteWriter(outage).number(3600 * second);
  std::string format_one = replaced(stored, as_text(outage), "");
  format_one.front() = 1;
  // No extremes, key generations, gateways, holds or origin.
  format_one.resize(format_one.size() - parse_campus(two_floors).metrics.size() - 6);
  EXPECT_EQ(encode_numbered(decode_numbered(format_one)), stored);
}

TEST(Edit, ACalibrationKeepsTheSensorAndIsStored) {
  const Campus plain = parse_campus(two_floors);
  const std::string stored = encode_numbered_for_sources(
      edited(plain, R"("count": 3)", R"("count": 3, "unit": "degF", "scale": 0.1, "offset": -0.25)"));
  const Campus next = decode_numbered(stored);
  ASSERT_EQ(next.sensors.size(), plain.sensors.size());
  EXPECT_FALSE(next.sensors[2].retired());
  EXPECT_EQ(*next.sensors[2].calibration, (Calibration{"degF", {1, 1}, {-25, 2}}));
  EXPECT_EQ(next.sensors[3].calibration, nullptr);
  EXPECT_EQ(stored.front(), 3);
  EXPECT_EQ(encode_numbered(apply_edit(next, plain)).front(), 2);
}

TEST(Edit, ACalibrationMustMakeSense) {
  const auto error_with = [](const std::string& field) {
    return user_error_of([&] { parse_campus(replaced(two_floors, R"("count": 3)", field)); });
  };
  EXPECT_THAT(error_with(R"("unit": "kW")"), HasSubstr(R"(sensor "t": its unit "kW" cannot be converted)"));
  EXPECT_THAT(error_with(R"("scale": 0)"), HasSubstr(R"("scale" must not be 0)"));
}

TEST(StoredForm, SourcesGetFormatOneWhileItHoldsTheWholeCampus) {
  const Campus plain = parse_campus(two_floors);
  const Campus patient = edited(plain, "{", R"({"outage_s": 2.5,)");
  EXPECT_EQ(encode_numbered_for_sources(plain).front(), 1);
  EXPECT_EQ(encode_numbered(decode_numbered(encode_numbered_for_sources(plain))), encode_numbered(plain));
  EXPECT_EQ(encode_numbered_for_sources(patient), encode_numbered(patient));
}

TEST(StoredForm, DamageIsRefusedOrLeavesAUsableCampus) {
  const std::string stored = encode_numbered(parse_campus(two_floors));
  for (std::size_t size = 0; size < stored.size(); ++size)
    EXPECT_THROW(decode_numbered(stored.substr(0, size)), MalformedInput);
  std::mt19937 random(1);
  int refused = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    std::string damaged = stored;
    damaged[random() % damaged.size()] = static_cast<char>(random());
    try {
      const Campus campus = decode_numbered(damaged);
      for (const Sensor& sensor : campus.sensors)
        ASSERT_LT(campus.series.at(sensor.series).metric, campus.metrics.size());
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace grove
