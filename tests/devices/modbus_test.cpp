#include <gmock/gmock.h>

#include "base/errors.h"
#include "clients/devices/modbus/values.h"

namespace grove::modbus {
namespace {

PolledSensor at(const std::string& where, const std::string& type, Tags more = {}) {
  more.insert({{"modbus_register", where}, {"modbus_type", type}});
  return {where, modbus_point_of(more, {{"modbus_host", "plc"}}).value()};
}

std::vector<std::size_t> sizes_of_requests(std::vector<PolledSensor> sensors, std::size_t max_words = 125) {
  std::vector<std::size_t> sizes;
  for (const Block& block : plan_blocks(sensors, max_words)) {
    for (const Request& request : block.requests()) sizes.push_back(request.count);
  }
  return sizes;
}

Value value_from(PolledSensor sensor, const std::vector<Words>& answers) {
  return values_of(plan_blocks({&sensor, 1}, 125).front(), answers).front();
}

TEST(ModbusBlocks, JoinOnlyNeighboursThatOneRequestCanRead) {
  EXPECT_THAT(sizes_of_requests({at("40003", "int16"), at("40001", "float64"), at("40005", "bit3")}),
              testing::ElementsAre(5));
  EXPECT_THAT(sizes_of_requests({at("40001", "int32"), at("40004", "int16")}), testing::ElementsAre(2, 1));
  EXPECT_THAT(sizes_of_requests({at("40001", "int16"), at("30002", "int16"),
                                 at("40002", "int16", {{"modbus_poll_s", "5"}})}),
              testing::ElementsAre(1, 1, 1));
}

TEST(ModbusBlocks, NeverCutAValueAtTheLimitOfARequest) {
  std::vector<PolledSensor> sensors;
  sensors.reserve(63);
  for (int index = 0; index < 63; ++index)
    sensors.push_back(at(std::to_string(40001 + 2 * index), "float32"));
  EXPECT_THAT(sizes_of_requests(sensors), testing::ElementsAre(124, 2));
}

TEST(ModbusBlocks, ReadTheEndsOfEachRange) {
  const auto read = [](const PolledSensor& sensor, const Words& words) {
    return value_from(sensor, {words}).text;
  };
  EXPECT_EQ(read(at("40001", "int16", {{"modbus_no_value", "none"}}), {0x8000}), "-32768");
  EXPECT_EQ(read(at("40001", "int16", {{"modbus_order", "BADC"}}), {0xff7f}), "32767");
  EXPECT_EQ(read(at("40001", "uint64"), {0xffff, 0xffff, 0xffff, 0xffff}), "18446744073709551615");
  EXPECT_EQ(
      read(at("40001", "int64", {{"modbus_order", "CDAB"}, {"modbus_no_value", "none"}}), {0, 0, 0, 0x8000}),
      "-9223372036854775808");
  EXPECT_EQ(read(at("40001", "bit15"), {0x8000}), "1");
  EXPECT_EQ(read(at("coil:0", "bit0", {{"modbus_order", "DCBA"}}), {1}), "1");
}

TEST(ModbusBlocks, ReadAScaleFactorWithItsValueOrOnBothSidesOfIt) {
  const Tags near{{"modbus_scale_register", "holding:4"}};
  const std::vector sensors{at("holding:0", "int16", near), at("holding:1", "int32", near)};
  EXPECT_THAT(sizes_of_requests(sensors), testing::ElementsAre(5));
  EXPECT_THAT(sizes_of_requests(sensors, 3), testing::ElementsAre(1, 3, 1));
  EXPECT_THAT(sizes_of_requests({at("input:3", "int32", near)}), testing::ElementsAre(1, 2, 1));
}

TEST(ModbusValues, AreCountedOrRefusedAsThePointSays) {
  using enum Verdict;
  struct Case {
    const char* type;
    Tags tags;
    std::vector<Words> answers;
    std::optional<Verdict> refusal;
    const char* text;
  };
  const Tags near{{"modbus_scale_register", "holding:0"}};
  const Tags far{{"modbus_scale_register", "holding:900"}};
  const std::vector<Case> cases = {
      {"int16", {{"modbus_no_value", "0x8000"}}, {{0x8000}}, error_code, "0x8000"},
      {"int16", {{"modbus_no_value", "32768"}}, {{0x8000}}, error_code, "no value"},
      {"uint16", {{"modbus_no_value", "9999, -1"}}, {{0xffff}}, error_code, "no value"},
      {"uint16", {{"modbus_no_value", "9999 -1"}}, {{0xfffe}}, {}, "65534"},
      {"int32", {{"modbus_no_value", "0x80000000"}, {"modbus_order", "CDAB"}}, {{0, 0x8000}}, error_code, ""},
      {"float32", {{"modbus_no_value", "-99.9"}}, {{0xc2c7, 0xcccd}}, error_code, "no value"},
      {"float32", {}, {{0, 0x4366}}, not_a_number, "modbus_order"},
      {"float32", {}, {{0x8000, 1}}, not_a_number, "address"},
      {"float64", {}, {{0, 0, 0xc000, 0x406c}}, not_a_number, "modbus_order"},
      {"float32", {}, {{0, 0}}, {}, "0"},
      {"int16", near, {{0xffff, 25000}}, {}, "25000e-1"},
      {"int16", near, {{0x8000, 25000}}, bad_quality, "power of ten"},
      {"int16", near, {{0, 0x8000}}, error_code, "no value"},
      {"uint16", near, {{0, 0xffff}}, error_code, "no value"},
      {"uint16", {*near.begin(), {"modbus_no_value", "none"}}, {{0, 0xffff}}, {}, "65535e0"},
      {"int16", far, {{2}, {7}, {2}}, {}, "7e2"},
      {"int16", far, {{2}, {70}, {1}}, bad_quality, "changed"},
  };
  for (const Case& one : cases) {
    SCOPED_TRACE(&one - cases.data());
    const Value value = value_from(at("holding:1", one.type, one.tags), one.answers);
    EXPECT_EQ(value.refusal, one.refusal);
    EXPECT_THAT(value.text, testing::HasSubstr(one.text));
  }
}

TEST(ModbusValues, TakeOnlyTheEndsOfARangeForRawErrorCodes) {
  const auto adopted = [](const std::string& type) {
    ModbusPoint point = at("40001", type, {{"modbus_no_value", "none"}}).point;
    const std::vector<Decimal> codes{{85, 0},    {-127, 0},   {-1, 0},   {65535, 0},
                                     {32767, 0}, {-32768, 0}, {32767, 1}};
    adopt_error_codes(codes, point);
    return point.no_value;
  };
  EXPECT_THAT(adopted("uint16"), testing::ElementsAre(0xffff));
  EXPECT_THAT(adopted("int16"), testing::ElementsAre(0x7fff, 0x8000));
  EXPECT_THAT(adopted("int32"), testing::IsEmpty());
}

TEST(ModbusPoints, RefuseSettingsThatCannotWork) {
  const std::vector<Tags::value_type> settings = {
      {"modbus_no_value", "65,535"},  {"modbus_no_value", "0x100000000"},  {"modbus_no_value", "1.5"},
      {"modbus_max_registers", "1"},  {"modbus_max_registers", "126"},     {"modbus_timeout_s", "0"},
      {"modbus_pause_s", "a moment"}, {"modbus_scale_register", "coil:1"}, {"modbus_scale_register", "7"}};
  for (const auto& setting : settings) {
    EXPECT_THAT([&] { at("40001", "int32", {setting}); },
                testing::ThrowsMessage<UserError>(testing::HasSubstr(setting.first)));
  }
}

}  // namespace
}  // namespace grove::modbus
