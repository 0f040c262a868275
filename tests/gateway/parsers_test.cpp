#include <absl/time/time.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/errors.h"
#include "gateway/mqtt/mqtt_message.h"
#include "gateway/payloads/line_protocol.h"
#include "model/campus/campus_file.h"

namespace grove::gateway {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr Micros usual_now = 1'700'000'000 * second;

Micros utc(const char* text) {
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime("%Y-%m-%d %H:%M", text, &time, nullptr));
  return absl::ToUnixMicros(time);
}

// The device d has the temperatures d and d.b, and one sensor of each other metric.
class Payloads : public testing::Test {
 protected:
  // SENSOR=VALUE for each reading, with @SECONDS from now unless that is 0, and then each refusal.
  std::string read(const std::function<void(Batch&)>& parse) {
    const SensorTable table(campus, campus.segments[0].sensors, aliases, mappings);
    Batch batch(table, now);
    parse(batch);
    losses = batch.loss_count;
    std::vector<std::string> parts;
    for (const auto& [sensor, value, time, digest, formers_end, places_end] : batch.offers) {
      const double number = to_double(value_of(campus.metric_of(sensor), value.steps));
      parts.push_back(fmt::format("{}={}", table.sensors()[sensor].name, number));
      if (time != now) parts.back() += fmt::format("@{}", static_cast<double>(time - now) / second);
    }
    causes.clear();
    for (const Batch::Refusal& refusal : batch.refusals) {
      parts.push_back(
          fmt::format("{}!{}", refusal.name, refusal.verdict.substr(refusal.verdict.find(':') + 1)));
      causes += refusal.cause;
    }
    return fmt::format("{}", fmt::join(parts, " "));
  }

  std::string lines(std::string_view text, std::string_view precision = "",
                    const std::optional<DevicePattern>& pattern = {}) {
    return read(
        [&](Batch& batch) { parse_lines(text, precision_ns(precision).value_or(-1), pattern, batch); });
  }

  std::string payload(std::string_view text, std::string_view device = "d") {
    return read([&](Batch& batch) { parse_payload("t", device, text, batch); });
  }

  void map(std::string_view json) {
    mappings = {};
    mappings.add(json);
  }

  using Cases = std::initializer_list<std::pair<std::string_view, std::string_view>>;
  void expect_payloads(Cases cases) {
    for (const auto& [text, expected] : cases) EXPECT_EQ(payload(text), expected) << text;
  }
  void expect_lines(Cases cases) {
    for (const auto& [text, expected] : cases) EXPECT_EQ(lines(text, "s"), expected) << text;
  }

  std::string campus_text = R"({"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01},
                {"name": "humidity", "unit": "%RH", "min": 0, "max": 100, "resolution": 1},
                {"name": "power", "unit": "W", "min": 0, "max": 100000, "resolution": 1},
                {"name": "open", "min": 0, "max": 1, "resolution": 1}],
    "links": [{"a": "r", "b": "c", "mbps": 1}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 1, "sensors": [
      {"name": "d", "metric": "temperature"}, {"name": "d.b", "metric": "temperature"},
      {"name": "d.humidity", "metric": "humidity"}, {"name": "d.power", "metric": "power"},
      {"name": "d.open", "metric": "open"}, {"name": "caf\u00e9", "metric": "temperature"},
      {"name": "room-f", "metric": "temperature"}]}]})";
  Campus campus = parse_campus(campus_text);
  std::map<std::string, std::string> aliases;
  Mappings mappings;
  Micros now = usual_now;
  std::uint64_t losses = 0;
  std::string causes;
};

TEST_F(Payloads, LinesHaveEveryKindOfField) {
  EXPECT_EQ(lines("air,host=h,sensor=d value=1.5,b=-2i,power=3u,humidity=\"4\",open=T 1700000000123456789\n"
                  "d temperature=7,open=False"),
            "d=1.5@0.123456 d.b=-2@0.123456 d.power=3@0.123456 d.humidity=4@0.123456 d.open=1@0.123456 d=7 "
            "d.open=0");
  EXPECT_EQ(lines("\xEF\xBB\xBF# note\r\n\r\n  d value=1\r\nd value=2 1700000005 \r\n", "s"), "d=1 d=2@5");
}

TEST_F(Payloads, LinesAreUnescapedAsInfluxDbDoes) {
  expect_lines({{R"(a\ b\,c f\=g\ h=1)", "a b,c.f=g h!unknown_sensor"},
                {R"(m,ta\ g=x,sensor=hall\ 1\,n\=C:\d value=1)", R"(hall 1,n=C:\d!unknown_sensor)"},
                {R"(m,sensor=left\\ wing value=1)", R"(left\ wing!unknown_sensor)"},
                {R"(m\\,path=C:\\,x\\=y,sensor=d,z=\\ value=1)", "d=1"},
                {R"(m,sensor=a\\b\\\ c value=1)", R"(a\b\ c!unknown_sensor)"},
                {"d note=\"a, \\\"b\\\"\n c\\\\\",value=2", "d=2 d.note!unknown_sensor"}});
}

TEST_F(Payloads, ABadLineHarmsNoOther) {
  EXPECT_EQ(lines("m\nm,tag v=1\nd value=1,b\nd value=1 soon\nd value=\"open\nd value=1 2 3\nd value=9"),
            "d=9 line 1!malformed line 2!malformed line 3!malformed line 4!malformed line 5!malformed "
            "line 6!malformed");
  EXPECT_EQ(losses, 6);
}

TEST_F(Payloads, OnlyAMessageWithNothingUsableIsLost) {
  EXPECT_EQ(lines("d value=1,humidity=NaN,rssi=-70"), "d=1 d.humidity!not_a_number d.rssi!unknown_sensor");
  EXPECT_EQ(losses, 0);
  EXPECT_EQ(lines("d humidity=NaN,rssi=-70"), "d.humidity!not_a_number d.rssi!unknown_sensor");
  EXPECT_EQ(losses, 1);
}

TEST_F(Payloads, APatternNamesTheDevice) {
  EXPECT_EQ(lines("m,site=room value=1\nd value=2", "", DevicePattern("{site}-f")), "room-f=1 d=2");
  EXPECT_EQ(lines("b,site=d value=1", "", DevicePattern("{site}.{measurement}")), "d.b=1");
  EXPECT_THROW(DevicePattern("{site"), UserError);
}

TEST_F(Payloads, RandomTextSpoilsOnlyItself) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  const auto text_of = [&](const std::vector<std::string_view>& pieces) {
    std::string text;
    for (std::size_t count = random() % 24; count > 0; --count) text += pieces[random() % pieces.size()];
    return text;
  };
  const SensorTable table(campus, campus.segments[0].sensors);
  for (int trial = 0; trial < 100'000; ++trial) {
    Batch batch(table, now);
    const std::string json =
        text_of({"{", "}", "[", "]", ",", "1", "\"x\"", "\"\":", "\"name\":", "\"value\":", "\"ts\":",
                 "[{\"name\":\"b\",\"v\":", "\"unit\":", "\"\":[", "}]", "\\"});
    parse_payload("t", "d", "{\"b\":" + json + "}", batch);
    parse_payload("t", "d", "[" + json + "]", batch);
    const std::string text =
        text_of({"d", "b", "1", "=", ",", " ", "\\", "\r", "\n", "#", "i", "-", "unit", "ts"});
    parse_lines(text + "\nd value=-31", 1, {}, batch);
    ASSERT_EQ(batch.offers.back().value.steps, 900) << text;
  }
}

TEST(MqttTopic, TheWildcardsNameTheDevice) {
  EXPECT_EQ(device_of_topic("grove/bus/#", "grove/bus/f1-t.0"), "f1-t.0");
  EXPECT_EQ(device_of_topic("+/tele/+/#", "b1/tele/hall/t/1"), "b1.hall.t.1");
  EXPECT_EQ(device_of_topic("zigbee/+/state", "zigbee/hall/state"), "hall");
  EXPECT_EQ(device_of_topic("home/hall", "home/hall"), "home/hall");
}

TEST_F(Payloads, PlainValuesMayHaveAUnitAndATime) {
  expect_payloads({{" 21.5\r\n", "d=21.5"},
                   {"\"21.5\"", "d=21.5"},
                   {std::string_view("21.5\0", 5), "d=21.5"},
                   {"21.5 1700000000.25", "d=21.5@0.25"},
                   {"70 °F", "d=21.11"},
                   {"70 deg F 2023-11-14 23:13:21+01:00", "d=21.11@1"},
                   {"5 kW", "d!wrong_unit"},
                   {"21,5", "d!not_a_number"},
                   {R"(sent: {"value": 1})", "d!malformed"},
                   {"", "d!not_a_number"}});
  EXPECT_EQ(payload("1", "cafe\u0301"), "caf\u00e9=1");
}

TEST_F(Payloads, JsonKeepsEveryDigitAndOneBadValueSpoilsNoOther) {
  expect_payloads(
      {{R"({"value": 0.00500000000000000000001})", "d=0.01"},
       {R"({"value": nan, "b": "4", "power": 1e999})", "d.b=4 d!not_a_number d.power!out_of_range"},
       {R"({"value": null, "humidity": NaN, "b": {"value": 2}})",
        "d.b=2 d!not_a_number d.humidity!not_a_number"},
       {R"({"open": true, "value": true})", "d.open=1 d!not_a_number"},
       {R"({"open": "OFF"})", "d.open=0"}});
  for (const std::string& bad :
       {std::string(R"({"value": 1)"), std::string(R"({"value": 21,5})"), std::string(R"({"value": })"),
        std::string(R"({"value": 1} {"value": 2})"), std::string(R"({"value": 1 2})"), std::string("{}"),
        std::string(70'000, '1'), std::string(500, '[') + std::string(500, ']')}) {
    EXPECT_EQ(payload(bad), "d!malformed") << bad.substr(0, 40);
  }
}

TEST_F(Payloads, ArraysHoldValuesNamedItemsOrMessages) {
  aliases = {{"d.p.0", "d"}, {"d.p.1", "d.b"}, {"d.0", "d"}, {"d.m.0.t", "d"}};
  expect_payloads({
      {R"({"p": [1, 2]})", "d=1 d.b=2"},
      {"[3]", "d=3"},
      {R"({"m": [{"t": 3}]})", "d=3"},
      {R"([{"value": 1, "ts": 1700000001}, {"value": 2, "ts": 1700000002}])", "d=1@1 d=2@2"},
      {R"([{"name": "b", "value": 70, "unit": "F"}, {"name": "temperature", "value": 2}])", "d.b=21.11 d=2"},
      {R"({"ts": 1700000001, "all": [{"name": "b", "value": 1, "ts": 1700000002}, {"name": "b", "value": 2}]})",
       "d.b=1@2 d.b=2@1"},
      {R"({"values": [{"id": "b", "v": 1, "q": true, "t": 1700000003000}, {"id": "power", "v": 1, "q": false}]})",
       "d.b=1@3 d.power!bad_quality"},
  });
}

TEST_F(Payloads, UnitsInOtherFieldsReachTheirOwnReadings) {
  aliases = {{"d.AM.Temperature", "d"}, {"d.AM.DewPoint", "d.b"}, {"d.AM.Humidity", "d.humidity"}};
  expect_payloads({
      {R"({"value": 70, "unit": "°F"})", "d=21.11"},
      {R"({"power": 1.5, "unit": "kW", "b": 3})", "d.power=1500 d.b=3"},
      {R"({"b": 1.5, "unit": "kW"})", "d.b!wrong_unit"},
      {R"({"value": 70, "unit": "°Ré", "humidity": null})", "d!wrong_unit d.humidity!not_a_number"},
      {R"({"AM": {"Temperature": 70, "Humidity": 40, "DewPoint": 50}, "TempUnit": "F"})",
       "d=21.11 d.humidity=40 d.b=10"},
      {R"({"b": 70, "b_unit": "F", "temperature": 20})", "d.b=21.11 d=20"},
      {R"({"value": 70, "temperature_unit": "F"})", "d=21.11"},
      {R"({"temperature": {"value": 70, "units": "F"}, "b": 20})", "d=21.11 d.b=20"},
      {R"({"b": 70, "power": 2, "units": {"b": "F", "power": "kW"}})", "d.b=21.11 d.power=2000"},
      {R"({"value": 70, "attributes": {"unit_of_measurement": "°F"}})", "d=21.11"},
      {R"({"temperature": 70, "unit_temperature": "F"})", "d=21.11"},
      {R"({"value": 70, "unit": {"name": "Fahrenheit"}})", "d=21.11"},
      {R"({"value": 20, "unit": "AHU-1"})", "d=20"},
      {R"({"value": 21, "temperature_unit": "fahrenheit", "linkquality": 9})",
       "d!wrong_unit d.linkquality!unknown_sensor"},
      {R"({"temperature": 21, "temperature_unit": "fahrenheit"})", "d!wrong_unit"},
      {R"({"temperature": 70, "humidity": 40, "fahrenheit": true})", "d=21.11 d.humidity=40"},
      {R"({"value": 70, "Einheit": "°F"})", "d=21.11"},
      {R"({"value": 70, "u": "F"})", "d=21.11"},
      {R"({"power": 2, "unitSymbol": "kW"})", "d.power=2000"},
      {R"({"value": 21, "units": "metric"})", "d=21"},
      {R"({"b": 70, "isCelsius": false})", "d.b=21.11"},
      {R"({"value": 21, "use_fahrenheit": false})", "d=21"},
      {R"({"value": 70, "power": 2, "scale": "F"})", "d=21.11 d.power=2"},
  });
  EXPECT_EQ(payload(R"({"value": 1, "uom": "kW"})"), "d!wrong_unit");
  EXPECT_THAT(causes, AllOf(HasSubstr("kW"), HasSubstr("degC")));
}

TEST_F(Payloads, UnitsInNamesAreConvertedOrRefused) {
  for (const char* field : {"tF", "temp_f", "tempf", "temperature_F", "supply (°F)", "supplyDegF",
                            "air_deg_f", "fahrenheit", "temp_f.0"}) {
    aliases = {{fmt::format("d.{}", field), "d"}};
    EXPECT_EQ(payload(fmt::format(R"({{"{}": 70}})", field)), "d=21.11") << field;
  }
  aliases = {{"d.zone_f", "d"},
             {"d.temp_min", "d"},
             {"d.tC", "d"},
             {"d.total_kwh", "d.power"},
             {"d.loadKw", "d.power"}};
  expect_payloads({{R"({"zone_f": 70})", "d!wrong_unit"},
                   {R"({"temp_min": 7})", "d=7"},
                   {R"({"tC": 21, "units": "F"})", "d=21"},
                   {R"({"loadKw": 2, "total_kwh": 2})", "d.power=2000 d.power!wrong_unit"}});
  EXPECT_EQ(payload("21", "room-f"), "room-f=21");
  map(R"({"fields": {"zone_f": {"unit": "degC"}}})");
  EXPECT_EQ(payload(R"({"zone_f": 70})"), "d=70");
}

TEST_F(Payloads, LinesStateUnitsInTagsFieldsAndMeasurements) {
  expect_lines({{"air,sensor=d,unit=F value=70", "d=21.11"},
                {R"(air,sensor=d value=70,unit_of_measurement_str="°F")", "d=21.11"},
                {"°F,sensor=d value=70,humidity=40", "d=21.11 d.humidity=40"},
                {"kW,sensor=d.power value=1.5\nW,sensor=d.power value=2", "d.power=1500 d.power=2"},
                {"W,sensor=d value=20", "d!wrong_unit"},
                {"temperature_fahrenheit,sensor=d value=70\nm,sensor=d value=3", "d=21.11 d=3"},
                {R"(d value="70 F")", "d=21.11"}});
}

TEST_F(Payloads, AMeasurementOfAnotherQuantityIsNoReading) {
  expect_lines({{"humidity,sensor=d value=45\ntemperature,sensor=d value=21", "d=21 d!unknown_sensor"},
                {"battery_voltage,sensor=d value=3", "d!unknown_sensor"},
                {"roomHumidity_data_2,sensor=d value=45", "d!unknown_sensor"},
                {"battery,sensor=d.humidity value=90", "d.humidity!unknown_sensor"},
                {"humidity,sensor=d value=45,b=1\nhumidity,sensor=d value=45,b=2",
                 "d.b=1 d.b=2 d!unknown_sensor d!unknown_sensor"},
                {"power_meter,sensor=d value=1\ncompressor,sensor=d value=2", "d=1 d=2"},
                {"temperature_current,sensor=d value=1\nweather_current,sensor=d value=2", "d=1 d=2"},
                {"tv_power_current,sensor=d.power value=1", "d.power=1"},
                {"tv_current,sensor=d.power value=1\npower_voltage,sensor=d.power value=2",
                 "d.power!unknown_sensor d.power!unknown_sensor"},
                {"battery,sensor=d,type=temperature value=1", "d=1"},
                {"battery,sensor=d temperature=1", "d=1"},
                {"power,sensor=d.open value=1", "d.open=1"}});
  map(R"({"measurements": "battery", "unit": []})");
  expect_lines({{"battery,sensor=d value=30", "d=30"}});
}

TEST_F(Payloads, FlagsRefuseTheReadingsThatTheyAreAbout) {
  for (const char* flag : {R"("quality": "Bad")",
                           R"("statusFlags": [false, true, false, false])",
                           R"("probe_error": true)",
                           R"("quality": {"value": "bad"})",
                           R"("error_message": "no probe")",
                           R"("Quality": 0)",
                           R"("quality": 24)",
                           R"("qualityString": "Bad")",
                           R"("inService": false)",
                           R"("validity": "invalid")",
                           R"("status": "sensor fault")",
                           R"("status": "heating")",
                           R"("status": 0)",
                           R"("status": "E07")",
                           R"("statusCode": 17)",
                           R"("state": "open circuit")",
                           R"("valid": "pending")",
                           R"("flags": 4)",
                           R"("health": "degraded")",
                           R"("fault": true)",
                           R"("is_valid": false)",
                           R"("sensor_error": 2)",
                           R"("errors": ["read"])",
                           R"("error": "CRC mismatch")",
                           R"("statusCode": 2156658688)",
                           R"("status": {"code": "BadNoCommunication"})",
                           R"("online": 0)",
                           R"("meta": {"quality": "uncertain"})",
                           R"("temp_status": "fault")",
                           R"("flags": {"outOfService": true})"}) {
    EXPECT_EQ(payload(fmt::format(R"({{"temperature": 1, {}}})", flag)), "d!bad_quality") << flag;
  }
  for (const char* flag :
       {R"("quality": 192)", R"("statusFlags": [true, false, true, false])", R"x("Quality": "OK (0x0)")x",
        R"("state": "heating")", R"("flags": 0)", R"("error": null)", R"("error": 0.3)", R"("errors": [])",
        R"("air_quality": "bad")", R"("battery_ok": 0)", R"("update": {"status": "unknown"})",
        R"("stale": false)"}) {
    EXPECT_EQ(payload(fmt::format(R"({{"temperature": 1, {}}})", flag)), "d=1") << flag;
  }
  expect_payloads({{R"({"value": 1, "stale": true})", "d!stale"},
                   {R"({"value": 1, "b": 2, "b_quality": "bad"})", "d=1 d.b!bad_quality"},
                   {R"({"value": 1, "default": 3})", "d=1 d.default!unknown_sensor"}});
  EXPECT_EQ(lines("air,sensor=d,status=down value=1"), "d!bad_quality");
}

TEST_F(Payloads, AStatusIsAnsweredByAMappingOrIsASensor) {
  aliases = {{"d.status", "d.open"}};
  EXPECT_EQ(payload(R"({"temperature": 20, "status": 1})"), "d=20 d.open=1");
  aliases.clear();
  map(R"({"quality": "status", "good": [0]})");
  expect_payloads(
      {{R"({"value": 20, "status": 0})", "d=20"}, {R"({"value": 20, "status": 1})", "d!bad_quality"}});
}

TEST_F(Payloads, UnknownUnitsAndOtherQuantitiesAreRefused) {
  aliases = {{"d.kW_total", "d.power"}};
  expect_payloads({{R"({"value": 68, "units": 64})", "d!wrong_unit"},
                   {R"({"value": 68, "unit": "0x40"})", "d!wrong_unit"},
                   {R"({"value": 68, "engUnit": "U64"})", "d!wrong_unit"},
                   {R"({"kW_total": 2.5})", "d.power=2500"},
                   {R"({"value": 55, "type": "humidity"})", "d!unknown_sensor"},
                   {R"({"value": 21, "metric": "air_temp"})", "d=21"},
                   {R"({"value": 21, "age_min": 2})", "d=21@-120"},
                   {R"({"value": 21, "age": "3 days"})", "d!stale"},
                   {R"({"value": 21, "age": "old"})", "d!bad_time"},
                   {R"({"value": 21, "collected_at": 1699999990})", "d=21@-10"}});
}

TEST_F(Payloads, ADeclarationHoldsAtEveryDoor) {
  campus.sensors[0].calibration = std::make_shared<Calibration>(Calibration{"degF", {1, 1}, {-2, 0}});
  aliases = {{"d.temp_c", "d"}};
  expect_payloads({{"700", "d=20"},
                   {R"({"temp_c": 700})", "d=20"},
                   {R"({"value": 700, "unit": "°F"})", "d=20"},
                   {R"({"value": 700, "units": 64})", "d=20"},
                   {R"({"value": 210, "unit": "°C"})", "d!wrong_unit"}});
  EXPECT_EQ(lines("d value=700i"), "d=20");
  EXPECT_EQ(read([&](Batch& batch) {
              batch.add_measured(*batch.table().find_name("d"), {"70", "", '.', {10, 0}}, now);
            }),
            "d=20");
}

// Each of these took from many seconds to hours, which the test's timeout would show.
TEST_F(Payloads, NoPartOfALineIsReadOnceForEachOfItsFields) {
  const auto times = [](std::size_t count, std::string_view part) {
    return fmt::format("{}", fmt::join(std::vector(count, part), ""));
  };
  constexpr std::size_t many = 300'000;
  // Only a gateway of many sensors takes such lines.
  campus = parse_campus(
      campus_text.insert(campus_text.rfind("]}]}"), R"(, {"name": "z", "metric": "open", "count": 75000})"));
  const std::string values = times(many, "value=1,") + "value=1";
  const std::pair<std::string, const char*> cases[] = {
      {"a,sensor=" + times(10 * many, "\u00e9") + " " + times(many, "f=1,") + "f=1", "!unknown_sensor"},
      {"d,unit=" + times(10 * many, "u") + " " + values, "d!wrong_unit"},
      {"d,status=" + times(10 * many, "s") + " " + values, "d!bad_quality"},
      {"d," + times(10 * many, "s") + "_unit=F " + values, "d=1"},
      {"d,date=" + times(10 * many, "-") + " " + values, "d=1"},
      {"d,unit=kW " + times(many, "b=x,") + "b=x", "d.b!not_a_number"},
      {"d,units=fahrenheit " + values, "d=-17.22"},
      {"d," + times(many, "k=v\\\\,") + "k=v value=1", "d=1"},
      {"d " + times(many, ".value") + "=1", "!malformed"},
      {"d," + times(999, "x_ok=1,") + "k=v " + values, "d=1 d!duplicate"}};
  for (const auto& [line, outcome] : cases)
    EXPECT_THAT(lines(line), HasSubstr(outcome)) << line.substr(0, 20);
  EXPECT_EQ(payload(fmt::format(R"({{"{}": [{}1]}})", times(1000, "k"), times(30'000, "1,"))), "d!malformed");
}

TEST_F(Payloads, DevicesOwnTimesCount) {
  aliases = {{"d.params.t.tC", "d"}};
  expect_payloads({
      {R"({"value": 1, "ts": 1700000000123})", "d=1@0.123"},
      {R"({"Time": "2023-11-14T23:13:21+01:00", "b": "4"})", "d.b=4@1"},
      {R"({"params": {"ts": 1700000002.25, "t": {"tC": 1}}})", "d=1@2.25"},
      {R"({"time": "09:41", "unixtime": 1700000003, "value": 1})", "d=1@3"},
      {R"({"time": "", "unixtime": 0, "timestamp": null, "value": 1})", "d=1"},
      {R"({"date": "2023-11-14", "time": "22:13:24Z", "value": 1})", "d=1@4"},
      {R"({"value": 1, "radio": [{"timestamp": 123}], "on_time": 5})", "d=1"},
      {R"({"value": 1, "ts": 1700000000, "last_seen": 1699999990})", "d=1@-10"},
      {R"({"value": 1, "t": 1700000005})", "d=1@5"},
      {R"({"value": 1, "timestamp": {"seconds": 1700000006}})", "d=1@6"},
      {R"({"value": 1, "date": "2023-11-14"})", "d=1"},
      {R"({"value": 1, "date": "2023-11-11"})", "d!stale"},
      {R"({"value": 1, "date": "01/02/23"})", "d!stale"},
      {R"({"value": 1, "date": "23/11/14"})", "d=1"},
      {R"({"value": 1, "date": 1700000008})", "d=1@8"},
      {R"({"value": 1, "install_date": "2020-01-01"})", "d=1"},
      {R"({"value": 1, "@timestamp": 1700000009})", "d=1@9"},
      {R"({"value": 1, "lastSeenAt": 1600000000})", "d!stale"},
      {R"({"value": 1, "age_s": 7})", "d=1@-7"},
      {R"({"value": 1, "age_s": 259200})", "d!stale"},
      {R"({"value": 1, "last_seen": "2023-11-11T22:13:20Z"})", "d!stale"},
  });
  expect_lines(
      {{"d value=1,ts=1699999999 1700000001", "d=1@1"}, {"d value=1,ts=1699000000 1700000001", "d!stale"}});
}

TEST_F(Payloads, ABadTimeIsRefusedWithItsCause) {
  for (const auto& [time, cause] : Cases{{"12", "unset clock"},
                                         {R"("1970-01-01T00:00:12")", "not set"},
                                         {R"("2000-01-01T00:00:12Z")", "not set"},
                                         {"17000000000000", "precision"},
                                         {R"("01/02/2024 10:00")", "day or the month"}}) {
    EXPECT_EQ(payload(fmt::format(R"({{"value": 1, "ts": {}}})", time)), "d!bad_time") << time;
    EXPECT_THAT(causes, HasSubstr(cause));
  }
  EXPECT_EQ(lines("d value=1 1700000000"), "d!bad_time");
  EXPECT_THAT(causes, HasSubstr("precision=s"));
  EXPECT_EQ(lines("d value=1 1700000000000000000\nd value=2 5\nd value=3 1700000000000", "ms"),
            "d=3 d!bad_time d!bad_time");
  EXPECT_THAT(causes, AllOf(HasSubstr("precision=ns"), HasSubstr("not set")));
  EXPECT_EQ(lines("d value=1 1700000001\nd value=2 1700000002000000", "auto"), "d=1@1 d=2@2");
  EXPECT_FALSE(precision_ns("days"));
}

TEST_F(Payloads, BothDaylightSavingChangesGiveTheRightTime) {
  map(R"({"zone": "Europe/Paris"})");
  const auto at = [&](const char* arrival, const char* local) {
    now = utc(arrival);
    return payload(fmt::format(R"({{"Time": "{}", "value": 1}})", local));
  };
  EXPECT_EQ(at("2025-10-26 00:30", "2025-10-26T02:30:00"), "d=1");
  EXPECT_EQ(at("2025-10-26 01:30", "2025-10-26T02:30:00"), "d=1");
  EXPECT_EQ(at("2025-10-26 01:10", "2025-10-26T02:30:00"), "d=1@-2400");
  EXPECT_EQ(at("2025-10-26 03:00", "2025-10-26T02:30:00"), "d!bad_time");
  EXPECT_EQ(at("2025-03-30 01:00", "2025-03-30T01:59:59"), "d=1@-1");
  EXPECT_EQ(at("2025-03-30 01:00", "2025-03-30T03:00:00"), "d=1");
  EXPECT_EQ(at("2025-03-30 01:30", "2025-03-30T02:30:00"), "d!bad_time");
}

TEST_F(Payloads, AMappingSaysWhereThingsAre) {
  map(R"({"device": "{head.id}", "values": "data", "time": "head.at", "unit": "head.in", "quality": "head.code",
          "good": [0], "ignore": "*.rssi", "fields": {"t10": {"as": "b", "scale": 0.1}, "power": {"unit": "kW"}}})");
  EXPECT_EQ(payload(R"({"head": {"id": "d", "at": 1700000001, "in": "F", "code": 0}, "ts": 5, "fault": true,
                        "data": {"t10": 700, "power": 2, "rssi": 1}})",
                    "other"),
            "d.b=21.11@1 d.power=2000@1");
  EXPECT_EQ(payload(R"({"head": {"code": 3}, "data": {"power": 2}})"), "d.power!bad_quality");
  map(R"([{"topics": "other"}, {"measurements": "cpu*", "ignore": "*"}])");
  EXPECT_EQ(lines("cpu0 idle=1\nd value=1"), "d=1");
  EXPECT_EQ(losses, 0);
}

TEST_F(Payloads, AWrongMappingIsNamed) {
  for (const auto& [json, cause] : Cases{{R"({"valeus": "a"})", "no setting \"valeus\""},
                                         {R"({"zone": "Mars"})", "zone"},
                                         {R"({"fields": {"a": {"scale": "big"}}})", "scale"},
                                         {R"({"time": {}})", "time"},
                                         {R"({"topics": "a/#/b"})", "a/#/b"},
                                         {"7", "object"}}) {
    const std::string_view text = json;
    EXPECT_THAT([&] { map(text); }, testing::ThrowsMessage<UserError>(HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace grove::gateway
