// A name is a hint, a declaration beats it, and a doubt is refused.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "inputs/doors.h"

namespace grove::doors {
namespace {

using testing::HasSubstr;

std::string field_result(const std::string& key, const char* unit) {
  return payload("d." + key, unit, "{\"" + key + "\": 2}").result;
}

TEST(NamesInDoubt, AnUnknownPrefixIsNeverDropped) {
  EXPECT_EQ(field_result("light_klx", "lx"), "2000");
  for (const auto& [key, unit] : {std::pair{"light_mlx", "lx"},
                                  {"current_uA", "mA"},
                                  {"flow_klph", "L/h"},
                                  {"temp_mC", "degC"},
                                  {"pressure_daPa", "Pa"},
                                  {"volume_kl", "L"}})
    EXPECT_EQ(field_result(key, unit), "wrong_unit") << key;
  for (const auto& [key, unit] : {std::pair{"power_hw", "W"},
                                  {"voltage_uv", "V"},
                                  {"temp_uf", "degC"},
                                  {"voltage_dc", "V"},
                                  {"temp_ma", "degC"},
                                  {"temp_kl", "degC"}})
    EXPECT_EQ(field_result(key, unit), "2") << key;
}

TEST(NamesInDoubt, ACapitalDoesNotPartAUnitFromItsPrefix) {
  for (const auto& [key, unit] :
       {std::pair{"PressurehPa", "hPa"}, {"EnergykWh", "kWh"}, {"CurrentmA", "mA"}, {"RackW", "W"}})
    EXPECT_EQ(field_result(key, unit), "2") << key;
  EXPECT_EQ(file("PressurehPa", "Pa", "round,PressurehPa\n0,2\n").result, "200");
  EXPECT_EQ(field_result("dailyrainMM", "mm"), "2");
  EXPECT_EQ(field_result("rainMm", "mm"), "2");
  EXPECT_EQ(field_result("dailyrainMM", "in"), "wrong_unit");
}

TEST(NamesInDoubt, LettersThatMayBeAUnitCountOnlyForAMetricInThatUnit) {
  for (const auto& [key, unit] : {std::pair{"pressure_torr", "hPa"},
                                  {"pressure_barg", "kPa"},
                                  {"pressurein", "hPa"},
                                  {"flow_scfm", "m3/h"},
                                  {"runtime_hrs", "s"},
                                  {"volume_hl", "L"},
                                  {"temp_dC", "degC"},
                                  {"current_uA_L1", "mA"},
                                  {"windspdmph_avg2m", "m/s"},
                                  {"co2_pct", "ppm"}})
    EXPECT_EQ(field_result(key, unit), "wrong_unit") << key;
  for (const auto& [key, unit] : {std::pair{"pressure_barg", "bar"},
                                  {"runtime_hrs", "h"},
                                  {"pressure_hg", "mmHg"},
                                  {"energy_hws", "kWh"},
                                  {"temp_mf", "degC"},
                                  {"humidity_crh", "%"},
                                  {"hall_therm", "degC"}})
    EXPECT_EQ(field_result(key, unit), "2") << key;
}

TEST(NamesInDoubt, InchesMayBeAPressureOrARain) {
  for (const auto& [key, unit] : {std::pair{"PressureIn", "hPa"},
                                  {"static_inches", "Pa"},
                                  {"pressure_mm", "hPa"},
                                  {"precip_in", "mm"},
                                  {"PrecipRateIn", "mm/h"}})
    EXPECT_EQ(field_result(key, unit), "wrong_unit") << key;
  for (const auto& [key, unit] :
       {std::pair{"pressure_in", "bar"}, {"PressureIn", "inHg"}, {"TempIn", "degC"}, {"speed_in", "m/s"}})
    EXPECT_EQ(field_result(key, unit), "2") << key;
  EXPECT_EQ(file("PressureIn", "hPa", "round,PressureIn\n0,29.92\n").result, "stop");
}

TEST(NamesInDoubt, AUnitMayFollowAPreposition) {
  for (const char* title : {"d (in kW)", "d (en kW)", "d [In kW]", "d (i kW)", "d (w kW)", "d (kW.)"})
    EXPECT_EQ(file("d", "W", std::string("round,") + title + "\n0,2\n").result, "2000") << title;
  EXPECT_EQ(file("d", "inHg", "round,d (in Hg)\n0,2\n").result, "2");
}

TEST(NamesInDoubt, ADescriptionMayShowAnotherQuantity) {
  for (const auto& [text, is_other] : {std::pair{"Delivered (kWh)", true},
                                       {"Delivered kWh", true},
                                       {"Flow [L/min]", true},
                                       {"Values are in kWh.", true},
                                       {"kWh delivered", true},
                                       {"Gas usage CCF", true},
                                       {"Voltage (V)", true},
                                       {"Coil (RH)", false},
                                       {"kWh meter of the hall", false},
                                       {"Heater (2 kWh)", false},
                                       {"Wing (A)", false}}) {
    EXPECT_EQ(file("d", "W", std::string("round,sensor,value,description\n0,d,2,") + text + '\n').result,
              is_other ? "stop" : "2")
        << text;
    EXPECT_EQ(payload("d", "W", std::string(R"({"value": 2, "description": ")") + text + "\"}").result,
              is_other ? "wrong_unit" : "2")
        << text;
  }
}

TEST(NamesInDoubt, APlaceInAListMayHaveAnotherQuantity) {
  for (const std::string key : {"measurementValue", "reading", "num"}) {
    for (const std::string label : {"type", "name"}) {
      const auto result = [&](const std::string& what) {
        return payload("d.list.0." + key, "degC",
                       fmt::format(R"({{"list": [{{"{}": 20, "{}": "{}"}}]}})", key, label, what))
            .result;
      };
      EXPECT_EQ(result("Air Temperature"), "20") << key << ' ' << label;
      EXPECT_EQ(result("Air Humidity"), "unknown_sensor") << key << ' ' << label;
    }
  }
  EXPECT_EQ(payload("d.out", "%", R"({"type": "temperature controller", "out": 20})").result, "20");
}

TEST(NamesInDoubt, AnyLabelOfAnElementMayShowAnotherQuantity) {
  const auto result = [](const std::string& key, const char* unit, const std::string& others) {
    return payload("d.list.0." + key, unit, R"({"list": [{")" + key + R"(": 20, )" + others + "}]}").result;
  };
  for (const char* others :
       {R"("type": "Light Intensity")", R"("type": "Soil Moisture")", R"("type": "PM2.5")",
        R"("label": "Air Humidity")", R"("id": 4098, "kind": "humidity")"})
    EXPECT_EQ(result("measuredValue", "degC", others), "unknown_sensor") << others;
  for (const char* others : {R"("name": "Boiler flow")", R"("name": "Light")", R"("type": "DS18B20")",
                             R"("name": "Fan speed", "rpm": 900)", R"("name": "Low pressure", "unit": "°C")"})
    EXPECT_EQ(result("t", "degC", others), "20") << others;
  EXPECT_EQ(result("position", "%", R"("type": "flow control valve")"), "20");
}

TEST(NamesInDoubt, AWordOfHomeAssistantIsNoMeasurement) {
  for (const char* mapping : {"home-assistant", ""}) {
    const Outcome outcome = line(
        "climate.hall", "degC", R"(climate.hall,domain=climate,entity_id=hall state="off",value=0)", mapping);
    EXPECT_NE(outcome.result, "0") << mapping;
  }
  EXPECT_EQ(line("sensor.hall", "degC", "°C,domain=sensor,entity_id=hall value=0", "home-assistant").result,
            "0");
}

TEST(NamesInDoubt, AMappingPassesOverNoSensorInSilence) {
  constexpr const char* text =
      R"(climate.hall,domain=climate,entity_id=hall current_temperature=21,state="heat")";
  const Outcome outcome = line("climate.hall.current_temperature", "degC", text, "home-assistant");
  EXPECT_EQ(outcome.result, "unknown_sensor");
  EXPECT_THAT(outcome.said, HasSubstr("passes over the field \"current_temperature\""));
  EXPECT_THAT(
      payload(
          "climate.hall.current_temperature", "degC",
          R"({"event_data": {"entity_id": "climate.hall", "new_state": {"state": "heat", "attributes": {"current_temperature": 21}}}})",
          "home-assistant", "homeassistant/events")
          .said,
      HasSubstr("passes over the field"));
}

TEST(NamesInDoubt, AZigbeeSwitchIsNoStatus) {
  EXPECT_EQ(payload("d.t", "degC", R"({"t": 19, "online": "OFF", "linkquality": 40})").result, "19");
  EXPECT_EQ(payload("d.t", "degC", R"({"t": 19, "online": "OFF"})").result, "bad_quality");
  EXPECT_EQ(payload("d.t", "degC", R"({"t": 19, "online": false, "linkquality": 40})").result, "bad_quality");
}

}  // namespace
}  // namespace grove::doors
