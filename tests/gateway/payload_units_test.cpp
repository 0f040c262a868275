#include <fmt/format.h>
#include <gmock/gmock.h>

#include "gateway/mqtt/mqtt_message.h"
#include "model/campus/campus_file.h"

namespace grove::gateway {
namespace {

struct Case {
  std::string sensor;
  std::string unit;
  std::string payload;
  std::string mapping;
  std::string topic = "t";
  std::string doubt;
};

// What the device d's payload gives the only sensor: its value, or a verdict.
std::string outcome(const Case& given) {
  const Campus campus = parse_campus(fmt::format(R"({{"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{{"name": "m", "unit": "{}", "min": 0, "max": 60000, "resolution": 0.001, "error_codes": [65535]}}],
    "links": [{{"a": "r", "b": "c", "mbps": 1}}],
    "segments": [{{"name": "s", "relays": ["r"], "mbps": 1, "sensors": [{{"name": "{}", "metric": "m"}}]}}]}})",
                                                 given.unit, given.sensor));
  const SensorTable table(campus, campus.segments[0].sensors, {},
                          Mappings({&given.mapping, given.mapping.empty() ? 0U : 1U}));
  Batch batch(table, 1'700'000'000 * second);
  batch.provenance.doubt = given.doubt;
  parse_payload(given.topic, "d", given.payload, batch);
  if (!batch.offers.empty())
    return fmt::format("{}", to_double(value_of(campus.metrics[0], batch.offers[0].value.steps)));
  return batch.refusals.empty() ? "nothing" : std::string(batch.refusals.back().verdict);
}

TEST(PayloadUnits, ANameNeverOverrulesAStatedUnit) {
  EXPECT_EQ(outcome({"d.Current A", "A", R"({"Current A": 1500, "unit": "mA"})"}), "1.5");
  EXPECT_EQ(outcome({"d.Winding Temp C", "degC", R"({"Winding Temp C": 122, "unit": "°F"})"}), "50");
  EXPECT_EQ(outcome({"d.power_kW", "W", R"({"power_kW": 2, "unit": "W"})"}), "refused:wrong_unit");
  EXPECT_EQ(outcome({"d.Current A", "A", R"({"Current B": 1, "Current A": 1500, "unit": "mA"})"}),
            "refused:wrong_unit");
  EXPECT_EQ(outcome({"d.temp_f", "degC", R"({"temp_c": 50, "temp_f": 122, "unit": "C"})"}), "50");
  EXPECT_EQ(outcome({"d.temp_c", "degC", R"({"temp_c": 50, "unit": "F"})"}), "refused:wrong_unit");
}

TEST(PayloadUnits, ReadyMappingsKnowEnergyAndPower) {
  for (const std::string field :
       {"ExportActive", "ImportActive", "TotalTariff", "ExportTariff", "ImportTariff"}) {
    EXPECT_EQ(
        outcome({"d.ENERGY." + field, "Wh", fmt::format(R"({{"ENERGY": {{"{}": 2}}}})", field), "tasmota"}),
        "2000");
  }
  for (const std::string field : {"produced_energy", "energy_l1"})
    EXPECT_EQ(outcome({"d." + field, "Wh", fmt::format(R"({{"{}": 2}})", field), "zigbee2mqtt"}), "2000");
  for (const std::string field : {"power_a", "power_right"})
    EXPECT_EQ(outcome({"d." + field, "kW", fmt::format(R"({{"{}": 2000}})", field), "zigbee2mqtt"}), "2");
  EXPECT_EQ(outcome({"d.ENERGY.TotalReactive", "varh", R"({"ENERGY": {"TotalReactive": 2}})", "tasmota"}),
            "2000");
  EXPECT_EQ(outcome({"d.power_factor", "%", R"({"power_factor": 90})", "zigbee2mqtt"}), "90");
  EXPECT_EQ(outcome({"d.total_power", "kW", R"({"total_power": 2000})", "shelly", "shellies/d/info"}), "2");
}

TEST(PayloadUnits, AConversionHidesNoErrorCode) {
  EXPECT_EQ(outcome({"d", "kW", R"({"value": 65535, "unit": "W"})"}), "refused:error_code");
  EXPECT_EQ(outcome({"d", "kW", R"({"value": 65534, "unit": "W"})"}), "65.534");
}

TEST(PayloadTopics, AMappingForOtherTopicsDropsNoValueInSilence) {
  for (const char* mapping : {"zigbee2mqtt", "shelly"}) {
    for (const char* payload : {"21", R"({"value": 21})"}) {
      EXPECT_EQ(outcome({"d", "degC", payload, mapping, "grove/s/d"}), "21");
      EXPECT_EQ(outcome({"d", "degC", payload, mapping, "site/d"}), "refused:malformed");
    }
  }
}

TEST(PayloadTopics, AMappingForOtherTopicsOverrulesNothingThatAMessageStates) {
  for (const char* topic : {"grove/s/d", "site/d"}) {
    EXPECT_EQ(
        outcome({"d.temperature", "degC", R"({"temperature": 68, "unit": "degF"})", "zigbee2mqtt", topic}),
        "20");
    EXPECT_EQ(outcome({"d.temperature", "degC", R"({"temperature": 21, "ts": 12})", "zigbee2mqtt", topic}),
              "refused:bad_time");
  }
  EXPECT_EQ(outcome({"d.power", "kW", R"({"power": 2})", "zigbee2mqtt", "grove/s/d"}), "2");
  EXPECT_EQ(outcome({"d.power", "kW", R"({"power": 2, "last_seen": 1699999999, "time": 12})", "zigbee2mqtt",
                     "z2m/d"}),
            "0.002");
}

TEST(PayloadTopics, ARenamedZigbeeTopicTakesNoSettingForAUnitOrATime) {
  for (const std::string setting :
       {R"("temperature_scale": "°F")", R"("temperature_scale": "fahrenheit")", R"("time": 30)"}) {
    const std::string payload = R"({"temperature": 41, "linkquality": 90, )" + setting + "}";
    EXPECT_EQ(outcome({"d.temperature", "degC", payload, "zigbee2mqtt", "z2m/d"}), "41") << setting;
  }
  EXPECT_EQ(outcome({"d.temperature", "degC", R"({"temperature": 41, "temperature_scale": "°F"})",
                     "zigbee2mqtt", "z2m/d"}),
            "refused:wrong_unit");
  EXPECT_EQ(outcome({"d.temperature", "degC",
                     R"({"linkquality": 9, "temperature": 41, "temperature_scale": "°F"})"}),
            "refused:wrong_unit");
}

TEST(PayloadUnits, ALoggersTemperatureHasItsScaleInItsName) {
  EXPECT_EQ(outcome({"d.AirTF_Avg", "degC", R"({"AirTF_Avg": 68})"}), "20");
  EXPECT_EQ(outcome({"d.AirTC", "degF", R"({"AirTC": 20})"}), "68");
  EXPECT_EQ(outcome({"d.ZoneTF_Max", "degC", R"({"ZoneTF_Max": 68})"}), "refused:wrong_unit");
  EXPECT_EQ(outcome({"d.Oven_TC_Avg", "degF", R"({"Oven_TC_Avg": 68})"}), "68");
}

TEST(PayloadCopies, AnAgeIsNoTimestamp) {
  EXPECT_EQ(outcome({"d", "degC", R"({"value": 21, "age_s": 1})", "", "t", "a copy"}), "refused:duplicate");
  EXPECT_EQ(outcome({"d", "degC", R"({"value": 21, "ts": 1699999999})", "", "t", "a copy"}), "21");
}

}  // namespace
}  // namespace grove::gateway
