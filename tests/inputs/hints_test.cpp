// A name is a hint: it changes or refuses a value only if it can mean nothing else.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "inputs/doors.h"

namespace grove::doors {
namespace {

using testing::HasSubstr;

MATCHER_P2(Gives, result, says, "") {
  *result_listener << "gives " << arg.result << ", and says " << arg.said;
  return arg.result == result && arg.said.find(says) != std::string::npos;
}

auto counts(const char* values) { return Gives(values, ""); }
auto stops_for(const char* cause) { return Gives("stop", cause); }

Outcome column(const std::string& title, std::string_view unit, std::string_view value) {
  return file("a", unit, fmt::format("round,\"{}\"\n0,{}", title, value),
              {.value_column = title, .sensor = "a"});
}

TEST(Hints, ATitleThatLeavesNoDoubtGivesItsUnit) {
  for (const char* title : {"deg F", "Degrees F", "Temp Deg F", "Reading F", "Dew Point F"})
    EXPECT_THAT(column(title, "degC", "68"), counts("20")) << title;
  for (const char* title : {"L1 kW", "Phase 2 kW", "Ch 1 kW (avg)"})
    EXPECT_THAT(column(title, "W", "0.02"), counts("20")) << title;
  EXPECT_THAT(column("Point F", "degC", "68"), stops_for("Point F"));
  for (const char* title : {"Meter 2 kW (avg)", "Meter 2 kW [Max]"})
    EXPECT_THAT(column(title, "W", "68"), stops_for(title));
  for (const char* title :
       {"CH 500 kW", "Single phase 3 kW", "Heater 3 phase 2 kW", "Phase 9 kW", "Boiler 80 l 2 kW"})
    EXPECT_THAT(column(title, "W", "68"), stops_for(title));
}

TEST(Hints, ALetterIsAUnitOnlyRightAfterItsQuantity) {
  for (const char* title :
       {"Zone C", "Temperature Zone C", "temp_wing_c", "Temperature Zone C avg", "Room 2 C"}) {
    EXPECT_THAT(column(title, "degF", "72.5"), stops_for(title));
    EXPECT_THAT(column(title, "degC", "22.5"), counts("22.5")) << title;
  }
  for (const char* title : {"Zone Temp C", "Zone (C)", "Zone °C", "Zone, C", "Zone 2 degC", "Temp C avg"})
    EXPECT_THAT(column(title, "degF", "20"), counts("68")) << title;
  EXPECT_THAT(file("s.temperature_zone_c", "degF", "round,sensor,value\n0,s.temperature_zone_c,70.5"),
              stops_for("temperature_zone_c"));
  EXPECT_THAT(payload("d.temperature_zone_c", "degF", R"({"temperature_zone_c":70.5})"),
              Gives("wrong_unit", "temperature_zone_c"));
  EXPECT_THAT(column("Phase A", "mA", "5"), stops_for("Phase A"));
  EXPECT_THAT(column("Phase A", "W", "5"), counts("5"));
}

TEST(Hints, ALetterHidesNoUnitInBrackets) {
  EXPECT_THAT(file("Mains_A", "Wh", "round,Mains_A (kWhs)\n0,1.4"), Gives("wrong_unit", "kWhs"));
  EXPECT_THAT(file("Mains_A", "Wh", "round,Mains_A (kWh)\n0,1.4"), counts("1400"));
  EXPECT_THAT(file("meter1", "W", "round,meter1 kW (avg)\n0,1.4"), counts("1400"));
  EXPECT_THAT(file("pump", "kW", "round,pump W (avg)\n0,1400"), counts("1.4"));
  EXPECT_THAT(column("temp_f (avg)", "degC", "68"), counts("20"));
}

TEST(Hints, AUnitAfterANumberMayBeARating) {
  EXPECT_THAT(file("s.solar_5_kw", "W", "round,sensor,value\n0,s.solar_5_kw,700"), stops_for("solar_5_kw"));
  EXPECT_THAT(file("s.solar_5_kw", "W", "round,sensor,value,unit\n0,s.solar_5_kw,700,W"), counts("700"));
  EXPECT_THAT(column("Battery 10 kWh", "Wh", "700"), stops_for("Battery 10 kWh"));
  EXPECT_THAT(column("Meter 1 kWh", "kWh", "7"), counts("7"));
  EXPECT_THAT(column("Meter 1 kW", "kWh", "7"), stops_for("Meter 1 kW"));
  EXPECT_THAT(file("meter_1", "Wh", "round,meter_1 kWh\n0,2"), counts("2000"));
  EXPECT_THAT(file("meter_1", "Wh", "round,meter_1 kWh\n0,2", {.sensor = "meter_1"}), counts("2000"));
  EXPECT_THAT(payload("d.probe_1_degF", "degC", R"({"probe_1_degF":68})"), counts("20"));
}

TEST(Hints, AUnitThatIsOnlyHalfKnownIsNotPassedOver) {
  for (const char* title : {"Energy kWh/day", "Energy kWh/m2", "ENERGY_MWH", "Energy Mwh"})
    EXPECT_THAT(column(title, "Wh", "2"), stops_for(title));
  EXPECT_THAT(column("Energy kWh/day", "kWh", "2"), counts("2"));
  EXPECT_THAT(column("ENERGY_MWH", "MWh", "2"), counts("2"));
  EXPECT_THAT(column("PRESSURE_MPA", "kPa", "2"), stops_for("PRESSURE_MPA"));
  EXPECT_THAT(line("d.humidity_ratio", "%", "d humidity_ratio=0.45"), Gives("wrong_unit", "humidity_ratio"));
  EXPECT_THAT(line("d.humidity_ratio", "%", R"(d humidity_ratio=45,unit="%")"), counts("45"));
  EXPECT_THAT(line("d.gear_ratio", "", "d gear_ratio=4"), counts("4"));
}

TEST(Hints, AStatedUnitBeatsAName) {
  for (const std::string entity : {"kwh_meter_power", "kw_meter_power", "solar_5_kw"}) {
    EXPECT_THAT(
        line("sensor." + entity, "W", "W,domain=sensor,entity_id=" + entity + " value=350", "home-assistant"),
        counts("350"));
  }
  EXPECT_THAT(payload("d.kwh_meter", "W", R"({"kwh_meter":350,"unit":"W"})"), counts("350"));
}

TEST(Hints, AStatedQuantityIsNeverPassedOver) {
  EXPECT_THAT(payload("d.Value", "degC", R"({"Type":"Humidity","Value":64})"),
              Gives("unknown_sensor", "Humidity"));
  EXPECT_THAT(payload("d.Value", "degC", R"({"Type":"Temperature","Value":20})"), counts("20"));
  EXPECT_THAT(payload("d", "kWh", R"x({"type":"Active Import (kW)","value":2})x"),
              Gives("unknown_sensor", "kW"));
  const std::string rows = "round,Read Value,Read Type\n0,2,Active Import Interval (kW)";
  const send::Dialect dialect{.value_column = "Read Value", .sensor = "a"};
  EXPECT_THAT(file("a", "kWh", rows, dialect), stops_for("(kW)"));
  EXPECT_THAT(file("a", "kW", rows, dialect), counts("2"));
}

TEST(Hints, APowerFactorScalesNothing) {
  const std::string sensors = "d.ENERGY.Total,d.ENERGY.Power,d.ENERGY.Voltage";
  const std::string message =
      R"({"ENERGY":{"TotalStartTime":"2023-01-02T03:04:05","Total":12.34,"Yesterday":1.2,
      "Today":0.4,"Period":3,"Power":120,"ApparentPower":138,"ReactivePower":68,"Factor":0.87,"Voltage":231,
      "Current":0.597}})";
  for (const char* topic : {"tele/d/SENSOR", "home/d/tele/SENSOR"}) {
    EXPECT_THAT(payload("d.ENERGY.Power", "W", message, "tasmota", topic), counts("120"));
    EXPECT_THAT(payload("d.ENERGY.Total", "kWh", message, "tasmota", topic), counts("12.34"));
  }
  EXPECT_THAT(payload(sensors, "", message), counts("12.34 120 231"));
  EXPECT_THAT(
      payload("d.ENERGY.Power.1", "W", R"({"ENERGY":{"Power":[10,20],"Factor":[0.5,0.9],"Voltage":231}})"),
      counts("20"));
  EXPECT_THAT(file("Power", "W", "round,Power,Voltage,Factor\n0,120,231.5,0.87"), counts("120"));
  EXPECT_THAT(payload("d.power", "W", R"({"power":215,"factor":0.1})"), Gives("wrong_unit", "factor"));
  EXPECT_THAT(payload("d.power", "W", R"({"power":215,"voltage":230,"factor":40})"),
              Gives("wrong_unit", "factor"));
}

TEST(Hints, AReadyMappingKnowsThatItsValuesHaveNoFactor) {
  EXPECT_THAT(
      line("sensor.m", "kWh", "kWh,domain=sensor,entity_id=m value=20,multiplier=40", "home-assistant"),
      counts("20"));
  EXPECT_THAT(
      payload("d.ZbReceived.a.Pressure", "hPa",
              R"({"ZbReceived":{"a":{"Pressure":1013,"PressureScale":-1}}})", "tasmota", "tele/d/SENSOR"),
      counts("1013"));
}

TEST(Hints, AWordWithOtherMeaningsScalesOnlyTheValueThatItNames) {
  EXPECT_THAT(payload("d.AHU1_SAT", "degC", R"({"AHU1_SAT":13.5,"AHU1_SF":1})"), counts("13.5"));
  EXPECT_THAT(payload("d.AHU1SAT", "degC", R"({"AHU1SAT":13.5,"AHU1SF":1})"), counts("13.5"));
  EXPECT_THAT(payload("d.room_temp", "degC", R"({"room_temp":21,"room_sf":1200})"), counts("21"));
  EXPECT_THAT(payload("d.windSpeed", "m/s", R"({"windSpeed":4,"windScale":3})"), counts("4"));
  EXPECT_THAT(file("AHU1_SAT", "degC", "round,AHU1_SAT,AHU1_SF\n0,13.5,1"), counts("13.5"));
  EXPECT_THAT(payload("d.TmpCab", "degC", R"({"TmpCab":215,"Tmp_SF":-1})"), Gives("wrong_unit", "Tmp_SF"));
  EXPECT_THAT(payload("d.M_AC_Power_A", "W", R"({"M_AC_Power_A":215,"M_AC_Power_SF":-1})"),
              Gives("wrong_unit", "M_AC_Power_SF"));
  EXPECT_THAT(payload("d.level", "cm", R"({"level":215,"level_scale":0.1})"),
              Gives("wrong_unit", "level_scale"));
  for (const std::string key : {"ch1_raw", "ch1_value", "ch1RawValue", "ch1_counts"}) {
    EXPECT_THAT(payload("d." + key, "degC", fmt::format(R"({{"{}":215,"ch1_scale":0.1}})", key)),
                Gives("wrong_unit", "ch1_scale"));
  }
}

TEST(Hints, ATitleInDoubtIsNotHiddenByAnotherUnit) {
  const auto titled = [](const std::string& sensor, std::string_view unit, const std::string& title,
                         std::string_view head = "") {
    return file(sensor, unit, fmt::format("{}round,{}\n0,68", head, title), {.sensor = sensor});
  };
  EXPECT_THAT(titled("roof_watts", "W", "Inverter 1 kW"), stops_for("Inverter 1 kW"));
  EXPECT_THAT(titled("outside_degC", "degC", "Temp Out F"), stops_for("Temp Out F"));
  EXPECT_THAT(titled("outside_degC", "degC", "Supply_F"), stops_for("Supply_F"));
  EXPECT_THAT(titled("outside_degF", "degC", "Temp Out C"), stops_for("outside_degF"));
  EXPECT_THAT(titled("roof", "W", "Inverter 1 kW", "Unit: W\n"), stops_for("Inverter 1 kW"));
  EXPECT_THAT(titled("roof", "W", "Inverter 1 kW", "Unit: kW\n"), counts("68000"));
  EXPECT_THAT(titled("roof_kw", "W", "Inverter 1 kW"), counts("68000"));
}

TEST(Hints, AUnitOfSeveralValuesOverrulesNoName) {
  EXPECT_THAT(payload("d.temp1_f", "degC", R"({"temp1_f":68,"temp1_c":20,"units":"C"})"),
              Gives("wrong_unit", "temp1_f"));
  EXPECT_THAT(payload("d.temp1_c", "degC", R"({"temp1_f":68,"temp1_c":20,"units":"C"})"), counts("20"));
  EXPECT_THAT(payload("d.cell1_mv", "V", R"({"cell1_mv":330,"pack":52.8,"unit":"V"})"),
              Gives("wrong_unit", "cell1_mv"));
  EXPECT_THAT(payload("d.solar_5_kw", "W", R"({"solar_5_kw":700,"unit":"W"})"), counts("700"));
  EXPECT_THAT(payload("d.zone_f", "degC", R"({"zone_e":21,"zone_f":20,"unit":"C"})"), counts("20"));
}

TEST(Hints, AFactorThatCanBeNothingElseReachesLongerNames) {
  for (const auto& [key, factor] : {std::pair{"tmpcab", R"("tmp_sf":-1)"},
                                    {"soc_max", R"("soc_scale":0.01)"},
                                    {"DCW_1", R"("DCW_SF":1)"},
                                    {"P_L1", R"("P_SF":2)"}}) {
    EXPECT_THAT(payload(fmt::format("d.{}", key), "W", fmt::format(R"({{"{}":412,{}}})", key, factor)),
                Gives("wrong_unit", "factor"));
  }
  EXPECT_THAT(file("tmpcab", "degC", "round,tmpcab,tmp_sf\n0,41,0\n1,412,-1"), stops_for("tmp_sf"));
}

TEST(Hints, APowerOfTenIsAPowerFactorOnlyIfTheMeterShowsThat) {
  EXPECT_THAT(payload("d.power", "W", R"({"power":500,"voltage":2301,"factor":0.1})"),
              Gives("wrong_unit", "factor"));
  EXPECT_THAT(file("power", "W", "round,power,voltage,factor\n0,500,2301,0.1"), stops_for("factor"));
  EXPECT_THAT(payload("d.Power", "W", R"({"Power":5,"ApparentPower":50,"Voltage":230,"Factor":0.10})"),
              counts("5"));
}

TEST(Hints, AKindOfMeterYieldsToAStatedUnit) {
  EXPECT_THAT(payload("d", "W", R"({"value":68,"unit":"W","type":"kWh meter"})"), counts("68"));
  EXPECT_THAT(payload("d", "W", R"({"value":68,"type":"kWh meter"})"), Gives("unknown_sensor", "kWh"));
}

TEST(Hints, ALineThatNamesNothingElseGivesTheOrderOfDates) {
  for (const char* line : {"Dates are in the format YY-MM-DD", "Format: YY-MM-DD", "Date order: YY-MM-DD"}) {
    EXPECT_THAT(file("a", "degC", fmt::format("{}\ntime,a\n23-03-20 10:00,5\n", line)), counts("5")) << line;
  }
  EXPECT_THAT(file("a", "degC", "Firmware format: YY-MM-DD\ntime,a\n23-03-20 10:00,5\n"),
              stops_for("--dates"));
}

TEST(Hints, OrdinaryExportsLoadUnedited) {
  EXPECT_THAT(payload("d", "degC", "68.0 °F {ok}"), counts("20"));
  EXPECT_THAT(payload("d", "degC", "68.0 °F {fault,stale} @ def").result,
              testing::AnyOf("stale", "bad_quality"));
  EXPECT_THAT(payload("d", "degC", R"(12 {"value":20})"), Gives("malformed", "before its JSON"));
  EXPECT_THAT(column("Value (in/wc)", "inH2O", "1.4"), counts("1.4"));
  EXPECT_THAT(payload("d", "degC", R"({"value":68,"unit":"Â°F"})"), counts("20"));
  EXPECT_THAT(column("Temp Â°F", "degC", "68"), counts("20"));
  EXPECT_THAT(
      file("Temp", "degC",
           "round,\"Temp, °F\",Host Connected,Stopped,End Of File\n0,68,,,\n1,,Logged,,\n2,,,Logged,Logged"),
      counts("20"));
}

TEST(Hints, AFieldIsLoggedWhateverCameBeforeIt) {
  EXPECT_THAT(payload("d.supply,d.return", "degC", R"([{"ts":1700000000,"supply":60,"return":45},
                                                       {"ts":1700000001,"supply":0,"burner2_fault":true}])")
                  .said,
              HasSubstr("burner2_fault"));
}

}  // namespace
}  // namespace grove::doors
