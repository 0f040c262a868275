#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "model/campus/lookup.h"
#include "model/campus/names.h"
#include "model/readings/measurement_parser.h"
#include "model/readings/named_unit.h"
#include "model/readings/quality.h"

namespace grove {
namespace {

Metric metric_in(std::string_view unit) {
  return {"m", std::string(unit), {-1000, 0}, {1, 2}, 100'100'000, {{85, 0}}, {1'000'000, 0}};
}

std::string read(std::string_view metric_unit, const Measurement& measurement) {
  const Metric metric = metric_in(metric_unit);
  const ParsedValue value = MeasurementParser(metric).parse(measurement);
  return value.refusal ? std::string(to_string(*value.refusal)) : to_string(value_of(metric, value.steps));
}

TEST(MeasurementParser, ConvertsExactlyAndRoundsOnce) {
  EXPECT_EQ(read("degC", {"70", "°F"}), "21.11");
  EXPECT_EQ(read("degC", {"-40 deg F"}), "-40.00");
  EXPECT_EQ(read("°F", {"21,5℃", "", ','}), "70.70");
  EXPECT_EQ(read("degC", {"294.15", "K"}), "21.00");
  EXPECT_EQ(read("W", {"1.2345e1 KW", "W"}), "12345.00");
  EXPECT_EQ(read("kWh", {"3.6", "MJ"}), "1.00");
  EXPECT_EQ(read("hPa", {"1", "psi"}), "68.95");
  EXPECT_EQ(read("%RH", {"45%"}), "45.00");
  EXPECT_EQ(read("degC", {"700", "F", '.', {1, 1}}), "21.11");
  EXPECT_EQ(read("degC", {"215", "", '.', {1, 1}}), "21.50");
  // 32.009 °F is 0.005 °C, a tie.
  EXPECT_EQ(read("degC", {"32.009", "F"}), "0.00");
  EXPECT_EQ(read("degC", {"32.009000000000000000000000000000000000000001", "F"}), "0.01");
  EXPECT_EQ(read("degC", {"31.990999999999999999999999999999999999999999", "F"}), "-0.01");
  EXPECT_EQ(read("degC", {"185", "F"}), "refused:error_code");
  EXPECT_EQ(read("W", {"1e999999999", "kW"}), "refused:out_of_range");
}

TEST(MeasurementParser, RefusesWhatItCannotConvert) {
  for (const char* unit : {"kWh", "mw", "furlongs", "°C"})
    EXPECT_EQ(read("W", {"1", unit}), "refused:wrong_unit");
  EXPECT_EQ(read("V", {"1", "MV"}), "refused:wrong_unit");
  EXPECT_EQ(read("people", {"3 People"}), "3.00");
  for (const char* text : {"", "on", "1.2.3", "12:30", "12 5", "°C"})
    EXPECT_EQ(read("degC", {text, "F"}), "refused:not_a_number") << text;
}

std::string calibrated(std::string_view text, const Calibration& calibration, std::string_view stated = "") {
  return read("degC", {.text = text, .unit = stated, .calibration = &calibration});
}

TEST(MeasurementParser, AppliesACalibrationExactlyAndRoundsOnce) {
  EXPECT_EQ(calibrated("615", {"", {1, 1}, {-40, 0}}), "21.50");
  EXPECT_EQ(calibrated("700", {"degF", {1, 1}, {-2, 0}}), "20.00");
  EXPECT_EQ(calibrated("700", {"degF", {1, 1}, {-2, 0}}, "°F"), "20.00");
  EXPECT_EQ(calibrated("21", {"", {-1, 0}, {5, 1}}), "-20.50");
  // Each part alone would round down.
  EXPECT_EQ(calibrated("20.004", {"", {1, 0}, {4, 3}}), "20.01");
  EXPECT_EQ(calibrated("680 °F", {"", {1, 1}, {}}), "20.00");
}

// So many zeros take a number past 128 bits, and so to the other kind of arithmetic.
TEST(MeasurementParser, TrailingZerosChangeNoConversion) {
  const std::vector<std::pair<std::string_view, std::string_view>> units{
      {"degC", "degF"}, {"degF", "K"}, {"hPa", "psi"}, {"kWh", "MJ"}, {"W", "kW"}, {"degC", "degC"}};
  std::mt19937_64 dice(1);
  int saved = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    const auto [own, stated] = units[dice() % units.size()];
    const auto decimal = [&] {
      return Decimal{static_cast<std::int64_t>(dice()) >> (dice() % 2 == 0 ? 54 : dice() % 64),
                     static_cast<std::uint32_t>(dice() % (dice() % 2 == 0 ? 4 : 22))};
    };
    const Calibration calibration{std::string(stated), decimal(), decimal()};
    std::string text =
        fmt::format("{}{}.{}", dice() % 4 == 0 ? "-" : "", dice() % 300, dice() >> dice() % 64);
    const Calibration* const chosen = dice() % 2 == 0 ? &calibration : nullptr;
    const std::string result = read(own, {.text = text, .unit = stated, .calibration = chosen});
    ASSERT_EQ(read(own, {.text = text.append(45, '0'), .unit = stated, .calibration = chosen}), result)
        << text;
    saved += result.starts_with("refused") ? 0 : 1;
  }
  EXPECT_GT(saved, 2000);
}

TEST(MeasurementParser, RefusesAUnitThatContradictsTheDeclaredOne) {
  EXPECT_EQ(calibrated("21 °C", {"degF"}), "refused:wrong_unit");
  EXPECT_EQ(calibrated("70", {"", {1, 0}, {5, 1}}, "°F"), "refused:wrong_unit");
  EXPECT_EQ(calibrated("12:30", {"degF"}), "refused:not_a_number");
}

TEST(MeasurementParser, ACorrectionHidesNoErrorCode) {
  EXPECT_EQ(calibrated("85", {"", {102, 2}, {-5, 1}}), "refused:error_code");
  EXPECT_EQ(calibrated("850", {"", {1, 1}, {}}), "refused:error_code");
  EXPECT_EQ(calibrated("85", {"", {1, 1}, {}}), "8.50");
  EXPECT_EQ(calibrated("85", {"degF"}), "29.44");
  Metric metric = metric_in("degC");
  metric.error_codes = {{-32768, 0}};
  const Calibration thousandths{"", {1, 3}, {}};
  EXPECT_EQ(MeasurementParser(metric).parse({.text = "-32768", .calibration = &thousandths}).refusal,
            Verdict::error_code);
}

TEST(MeasurementParser, AMetricWithNoUnitTakesOnlyOne) {
  MeasurementParser parser(metric_in(""));
  EXPECT_EQ(parser.parse({"21", "°C"}).refusal, std::nullopt);
  EXPECT_EQ(parser.parse({"21 degC"}).refusal, std::nullopt);
  EXPECT_EQ(parser.parse({"70 °F"}).refusal, Verdict::wrong_unit);
  EXPECT_EQ(parser.describe_wrong_unit({"70 °F"}), R"(the unit "°F" cannot be converted to "°C")");
}

TEST(Quality, KnowsTheFieldsWords) {
  for (const char* status :
       {"", "{ok}", "{ }", "{alarm,unackedAlarm}", "OK (0x0)", "Good", "no-fault-detected", "No errors"})
    EXPECT_EQ(quality_of(status), Quality::good) << status;
  for (const char* status : {"{fault,down}", "{alarm,fault}", "BadSensorFailure (0x808C0000)", "not ok",
                             "OUT_OF_SERVICE", "Uncertain", "open circuit", "{hidden}"})
    EXPECT_EQ(quality_of(status), Quality::bad) << status;
  EXPECT_EQ(quality_of("{stale}"), Quality::stale);
  for (const char* status : {"0", "1", "7", "heating", "ok, warming up", "E07", "true"})
    EXPECT_EQ(quality_of(status), Quality::unclear);
  EXPECT_EQ(quality_of("false", Role::valid), Quality::bad);
  EXPECT_EQ(quality_of("0", Role::fault), Quality::good);
  EXPECT_EQ(quality_of("TRUE", Role::stale), Quality::stale);
}

TEST(Vocabulary, AKeyMeansTheSameInEverySpelling) {
  for (const char* key : {"eng_units", "Eng Units", "engUnits", "ENGUNITS", "sensor.eng-unit"}) {
    EXPECT_EQ(read_key(key).role, Role::unit) << key;
    EXPECT_EQ(read_key(key).subject, "") << key;
  }
  EXPECT_EQ(read_key("hall_status_code").subject, "hall");
  EXPECT_EQ(read_key("age_min").age_unit_ms, 60'000U);
  for (const char* key : {"voltage", "default", "watts", "uptime"}) EXPECT_EQ(read_key(key).role, Role::none);
}

std::string unit_of_name(std::string_view name, std::string_view metric_unit) {
  const NamedUnit named = unit_for(find_unit(metric_unit), units_in_name(name));
  return named.unit == nullptr ? "" : std::string(named.spelling()) + (named.is_sure() ? "" : "?");
}

TEST(NamedUnit, AnyWordOfANameMayStateIt) {
  const std::array<const char*, 3> cases[] = {
      {"supply_degF", "degC", "F"},     {"AirTemp_F_Avg", "degC", "F"},      {"supply_F_Avg", "degC", "F?"},
      {"zone_f", "degC", "F?"},         {"wing_f_supply", "degC", ""},       {"pump_kW_inlet", "degC", ""},
      {"ahu_rh", "degC", ""},           {"fan_hz_avg", "degC", ""},          {"supply_degF", "%RH", "F"},
      {"mains.kW_total", "W", "kW"},    {"kW_phase_a", "W", "kW"},           {"power_kw_min", "W", "kW"},
      {"activeKwTotal", "W", "kW"},     {"mains-kW-total", "W", "kW"},       {"kWh_import", "W", "kWh"},
      {"kvar_total", "W", "kvar"},      {"chiller_500_kW_load", "W", "kW?"}, {"meter_kW.total", "W", "kW?"},
      {"WS_mph_Avg", "km/h", "mph"},    {"wind_m_s_max", "km/h", "m/s"},     {"rain_in_Tot", "mm", "in?"},
      {"press_bar_max", "hPa", "bar?"}, {"b43-f7-s0-t.12", "degC", ""}};
  for (const auto& [name, metric_unit, unit] : cases)
    EXPECT_EQ(unit_of_name(name, metric_unit), unit) << name;
}

TEST(Names, AreOneInAnyUnicodeForm) {
  EXPECT_EQ(normalized_lower_case("CAFE\u0301"), "caf\u00e9");
  Campus campus;
  campus.sensors = {{"cafe\u0301"}, {"s\u00fcd"}};
  EXPECT_EQ(SensorIndex(campus).find("caf\u00e9"), 0U);
  EXPECT_EQ(SensorIndex(campus).find("su\u0308d"), 1U);
  EXPECT_EQ(SensorIndex(campus).find("cafe"), std::nullopt);
  campus.sensors.push_back({"caf\u00e9"});
  EXPECT_EQ(SensorIndex(campus).first_duplicate(), 2U);
  EXPECT_EQ(SensorIndex(campus).find("caf\u00e9"), 2U);
}

}  // namespace
}  // namespace grove
