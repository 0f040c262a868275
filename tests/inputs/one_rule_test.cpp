// What is stated in one way means the same in a file, a payload and a line.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "inputs/doors.h"

namespace grove::doors {
namespace {

using testing::HasSubstr;

struct Field {
  std::string key;
  std::string text;
};

// The first field is the sensor's. An empty `expected` stands for any refusal that names `culprit`.
void expect_at_every_door(std::string_view unit, const std::vector<Field>& fields, std::string_view expected,
                          const std::string& culprit = "") {
  const auto joined = [&](std::string_view form) {
    std::string text;
    for (const auto& [key, value] : fields)
      text.append(",").append(fmt::format(fmt::runtime(form), key, value));
    return text.substr(1);
  };
  const std::string sensor = fields[0].key == "value" ? "d" : "d." + fields[0].key;
  const std::string json = fmt::format("{{{}}}", joined(R"("{}": "{}")"));
  const std::map<std::string, Outcome> outcomes = {
      {"payload", payload(sensor, unit, json)},
      {"line", line(sensor, unit, "d " + joined(R"({}="{}")"))},
      {"file", file("d", unit, "round," + joined("{0}") + "\n0," + joined(R"("{1}")"),
                    {.value_column = fields.size() > 1 ? fields[0].key : "", .sensor = "d"})}};
  for (const auto& [door, outcome] : outcomes) {
    SCOPED_TRACE(fmt::format("{} as a {}: {}", json, door, outcome.said));
    if (!expected.empty()) {
      EXPECT_EQ(outcome.result, expected);
      continue;
    }
    EXPECT_THAT(outcome.result, testing::AnyOf("stop", "wrong_unit", "bad_quality", "stale"));
    EXPECT_THAT(outcome.said, HasSubstr(culprit));
  }
}

TEST(OneRule, AUnitInANameIsUsedOrRefusesTheValue) {
  const std::array<const char*, 4> cases[] = {
      // clang-format off
      {"wind_speed_meters_per_second", "km/h", "10", "36"}, {"windMetresPerSecond", "km/h", "10", "36"},
      {"wind_kilometres_per_hour_avg", "m/s", "36", "10"}, {"wind_mps", "km/h", "10", "36"},
      {"windspeedmph", "km/h", "10", "16.09"}, {"wind_ms", "km/h", "10", ""}, {"wind_ms", "m/s", "10", "10"},
      {"latency_ms", "s", "1500", "1.5"}, {"energy_kilowatt_hours_total", "Wh", "2", "2000"},
      {"energy_watt_hours", "kWh", "2000", "2"}, {"energy_joules_total", "Wh", "7200", "2"},
      {"power_milli_watts", "W", "2000", "2"}, {"power-kilo-watts", "W", "2", "2000"}, {"totalkwh", "Wh", "2", "2000"},
      {"power_mw", "W", "2", ""}, {"flow_cubic_meters_per_hour", "L/h", "2", "2000"}, {"flow_m3h", "L/h", "2", "2000"},
      {"flow_l_per_min", "L/h", "2", "120"}, {"flow_liters_per_day", "L/h", "48", "2"}, {"CHWFlowGPM", "L/h", "10", ""},
      {"gpm_supply", "L/h", "10", ""}, {"flow_gallons_per_minute", "L/h", "10", ""}, {"flow_gpm", "gpm", "10", "10"},
      {"flow_gph", "gpm", "120", "2"}, {"flow_lps", "gpm", "10", ""}, {"water_gallons", "L", "10", ""},
      {"gas_ccf", "m3", "1", "2.83"}, {"gas_therms", "kWh", "1", ""}, {"chiller_tons", "kW", "100", ""},
      {"boiler_MBH", "kW", "100", "29.31"}, {"heat_MMBtu", "kWh", "1", "293.07"}, {"steam_psig", "kPa", "10", "68.95"},
      {"duct_inches_of_water", "Pa", "1", "249.09"}, {"pressure_mb", "Pa", "1013", ""},
      {"pressure_mb", "hPa", "1013", "1013"}, {"baromrelin", "hPa", "30", "1015.92"}, {"dailyrainin", "mm", "1", "25.4"},
      {"dewptf", "degC", "68", "20"}, {"soiltemp1f", "degC", "68", "20"}, {"tempinf", "degC", "68", "20"},
      {"temp_degrees_fahrenheit", "degC", "68", "20"}, {"temp_millicelsius", "degC", "20000", "20"},
      {"meter1kWh", "kWh", "2", "2"}, {"meter1kWh", "Wh", "2", ""}, {"flow_l_h", "L/min", "120", "2"},
      {"flow_gpm", "USgpm", "10", "10"},
      {"flow_kg_per_h", "kg/s", "3600", "1"}, {"flow_kg_per_h", "L/h", "2", ""}, {"speed_cm_per_s", "m/s", "2", ""},
      {"flow_ml_per_hour_avg", "L/h", "2", ""}, {"energy_kwh_per_day", "kWh", "2", "2"},
      {"temp_x10", "degC", "215", ""}, {"tempX100", "degC", "215", ""}, {"temp_c_x10", "degC", "215", ""},
      {"t_10x", "degC", "215", ""}, {"rain_tenths_mm", "mm", "215", ""}, {"power_div10", "W", "215", ""},
      // These have none.
      {"x10_temp", "degC", "3", "3"}, {"temp_x1", "degC", "3", "3"}, {"temp_box10", "degC", "3", "3"},
      {"reg_0x10", "degC", "3", "3"}, {"temp_min_per_day", "degC", "3", "3"},
      {"temp_10x10", "degC", "3", "3"}, {"count_x10", "", "3", "3"}, {"rain_per_hour", "mm", "3", "3"},
      {"rain", "mm", "3", "3"}, {"temproof", "degC", "20", "20"}, {"power_hp", "W", "3", "3"},
      {"energy_cal", "kWh", "3", "3"}, {"energy_last_hour", "kWh", "3", "3"}, {"water_meter", "L", "3", "3"},
      {"level_meter", "cm", "3", "3"}, {"temp_min", "degC", "3", "3"}, {"ram_mb", "MB", "3", "3"},
      {"powerflow", "kW", "3", "3"},
      // clang-format on
  };
  for (const auto& [name, unit, value, expected] : cases)
    expect_at_every_door(unit, {{name, value}}, expected, name);
}

TEST(OneRule, AUnitBesideTheValueIsUsed) {
  for (const char* key :
       {"unit", "engUnit", "EGU", "unitText", "facets_units", "meta_unit", "Einheit", "symbol", "u"}) {
    expect_at_every_door("degC", {{"value", "68"}, {key, "°F"}}, "20");
    expect_at_every_door("W", {{"value", "2"}, {key, "kW"}}, "2000");
    expect_at_every_door("degC", {{"value", "68"}, {key, "unit:degF"}}, "20");
    expect_at_every_door("L/h", {{"value", "2"}, {key, "gpm"}}, "", key);
  }
}

TEST(OneRule, UnitsThatDisagreeOrAreUnknownRefuseTheValue) {
  expect_at_every_door("degC", {{"temp_degF", "68"}, {"unit", "°C"}}, "", "temp_degF");
  expect_at_every_door("W", {{"kW_total", "2"}, {"uom", "W"}}, "", "uom");
  expect_at_every_door("degC", {{"value", "68"}, {"unit", "°C"}, {"uom", "°F"}}, "", "uom");
  expect_at_every_door("degC", {{"value", "68"}, {"description", "Zone temperature (°F)"}}, "",
                       "description");
  for (const char* key : {"units", "unit_system", "facets_units", "Einheit"})
    expect_at_every_door("degC", {{"value", "68"}, {key, "imperial"}}, "", key);
  expect_at_every_door("degC", {{"temp_x10", "215"}, {"unit", "°C"}}, "", "temp_x10");
  expect_at_every_door("degC", {{"value", "68"}, {"tags", "floor:2 unit:F"}}, "", "tags");
  expect_at_every_door("m", {{"value", "68"}, {"tags", "floor=2 uom=mm"}}, "", "tags");
  for (const char* text : {"1.20 K", "1.2k", "3 M"})
    expect_at_every_door("", {{"value", text}}, "", "factor");
}

TEST(OneRule, ABadQualityRefusesTheValue) {
  const Field flags[] = {
      // clang-format off
      {"quality", "bad"}, {"properties_quality", "bad"}, {"curStatus", "fault"}, {"out_status", "{down}"},
      {"meta_status", "stale"}, {"q", "24"}, {"q", "0"}, {"q", "false"}, {"Qualität", "schlecht"},
      {"StatusCode", "2156658688"}, {"error_flag", "true"}, {"fault_state", "1"}, {"status_message", "sensor failure"},
      {"temperature_status", "fault"}, {"plc_quality", "Bad_NotConnected"}, {"estado", "error"},
      {"result", "BadSensorFailure"}, {"comment", "sensor fault"}, {"dq", "bad"}, {"condition", "out of service"},
      {"tags", "valid:false"}, {"note", "stale"}, {"note", "Sensor failed on Monday"},
      {"result", "BadWaitingForInitialData (0x80320000)"},
      {"status", "?"}, {"status", "###"}, {"quality", "!ok"}, {"flag", "*"},
      {"Quality", "The value is uncertain but no specific reason is known. StatusUncertain (0x40000000)"},
      // clang-format on
  };
  for (const Field& flag : flags) expect_at_every_door("degC", {{"value", "0"}, flag}, "", flag.key);
  expect_at_every_door("degC", {{"val", "0"}, {"ack", "true"}, {"q", "1"}}, "", "q");
  expect_at_every_door("degC", {{"value", "32.0 °F {fault} @ def"}}, "", "{fault}");
}

TEST(OneRule, AStateOrRemarkThatIsNotUnderstoodRefusesTheValue) {
  for (const char* key : {"state", "sensor_state", "Zustand", "comment", "Remarks"}) {
    for (const char* text : {"Absent", "Quiesced", "Fühler defekt", "anturi rikki", "故障", "E12"})
      expect_at_every_door("degC", {{"value", "0"}, {key, text}}, "", key);
  }
}

TEST(OneRule, AFactorThatIsNotDeclaredRefusesTheValue) {
  const std::array<const char*, 3> scaled[] = {
      // clang-format off
      {"W", "W_SF", "-1"}, {"W", "W_SF", "1"}, {"WphA", "W_SF", "2"}, {"value", "W_SF", "-2"}, {"value", "scale", "0.1"},
      {"value", "scaler", "-1"}, {"value", "scaler", "1"}, {"value", "scaleFactor", "0.01"}, {"value", "factor", "40"},
      {"value", "multiplier", "10"}, {"value", "divisor", "1000"}, {"value", "exponent", "3"},
      {"value", "powerOfTenMultiplier", "1"}, {"power_ac", "power_ac_scale", "1"}, {"l1_power", "power_scale", "-2"},
      {"value", "value_scale", "10"},
      // clang-format on
  };
  for (const auto& [name, key, number] : scaled)
    expect_at_every_door("W", {{name, "20"}, {key, number}}, "", key);
  expect_at_every_door("W", {{"value", "20"}, {"multiplier", "1"}, {"divisor", "10"}}, "", "divisor");
  expect_at_every_door("V", {{"PhVphA", "2300"}, {"A_SF", "0"}, {"V_SF", "-1"}}, "", "V_SF");
  expect_at_every_door("degC", {{"temp", "215"}, {"temp_scale", "0.1"}}, "", R"("scale": 0.1)");
  const Field harmless[] = {{"W_SF", "0"},  {"scale", "1"}, {"scale", ""},           {"WH_SF", "3"},
                            {"A_SF", "-2"}, {"sf", "12"},   {"power_factor", "0.9"}, {"area_sf", "1200"}};
  for (const Field& field : harmless) expect_at_every_door("W", {{"W", "20"}, field}, "20");
  expect_at_every_door("W", {{"DCW", "20"}, {"W_SF", "-1"}, {"DCW_SF", "0"}}, "20");
}

TEST(OneRule, OrdinaryFieldsRefuseNothing) {
  const Field fields[] = {
      // clang-format off
      {"Quality", "The operation succeeded. StatusGood (0x0)"}, {"StatusCode", "0"}, {"q", "192"}, {"q", "true"},
      {"Quality", "The value has been overridden. StatusGoodLocalOverride (0x960000)"}, {"curStatus", "ok"},
      {"state", "heating"}, {"air_quality", "bad"}, {"battery_status", "bad"}, {"Qualität", "gut"},
      {"description", "Beside the 500 kW chiller"}, {"location", "bar"}, {"wing", "F"},
      {"room", "Bad"}, {"result", "Bad Homburg"}, {"trend", "down"}, {"model", "unknown"}, {"note", "no error"},
      {"pump", "fault"}, {"result", "error:none"}, {"result", "fault fixed today"}, {"comment", "ok"},
      {"comment", ""}, {"state", "20.0 °C"}, {"state", "Enabled"}, {"state", "3"},
      // clang-format on
  };
  for (const Field& field : fields) expect_at_every_door("degC", {{"value", "20"}, field}, "20");
  expect_at_every_door("degC", {{"val", "20"}, {"ack", "true"}, {"q", "0"}}, "20");
  expect_at_every_door("degC", {{"value", "68.0 °F {overridden} @ 8"}}, "20");
  expect_at_every_door("W", {{"value", "20"}, {"description", "Beside the 500 kW chiller"}}, "20");
}

}  // namespace
}  // namespace grove::doors
