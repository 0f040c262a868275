#include <gmock/gmock.h>

#include "clients/devices/modbus/blocks.h"

namespace grove::modbus {
namespace {

PolledSensor at(const std::string& where, const std::string& type, Tags more = {}) {
  more.insert({{"modbus_register", where}, {"modbus_type", type}});
  return {where, modbus_point_of(more, {{"modbus_host", "plc"}}).value()};
}

std::vector<std::size_t> sizes_of_requests(std::vector<PolledSensor> sensors) {
  std::vector<std::size_t> sizes;
  for (const Block& block : plan_blocks(sensors)) sizes.push_back(block.words());
  return sizes;
}

TEST(ModbusBlocks, JoinOnlyNeighboursThatOneRequestCanRead) {
  EXPECT_THAT(sizes_of_requests({at("40003", "int16"), at("40001", "float64"), at("40005", "bit3")}),
              testing::ElementsAre(5));
  EXPECT_THAT(sizes_of_requests({at("40001", "int32"), at("40004", "int16")}), testing::ElementsAre(2, 1));
  EXPECT_THAT(sizes_of_requests({at("40001", "int16"), at("30002", "int16"),
                                 at("40002", "int16", {{"modbus_unit_id", "2"}}),
                                 at("40002", "int16", {{"modbus_poll_s", "5"}})}),
              testing::ElementsAre(1, 1, 1, 1));
}

TEST(ModbusBlocks, NeverCutAValueAtTheLimitOfARequest) {
  std::vector<PolledSensor> sensors;
  sensors.reserve(63);
  for (int index = 0; index < 63; ++index)
    sensors.push_back(at(std::to_string(40001 + 2 * index), "float32"));
  EXPECT_THAT(sizes_of_requests(sensors), testing::ElementsAre(124, 2));
}

TEST(ModbusBlocks, ReadTheEndsOfEachRange) {
  const auto read = [](const PolledSensor& sensor, const std::vector<std::uint16_t>& words) {
    return Block{{&sensor, 1}}.value_of(sensor, words);
  };
  EXPECT_EQ(read(at("40001", "int16"), {0x8000}), "-32768");
  EXPECT_EQ(read(at("40001", "int16", {{"modbus_order", "BADC"}}), {0xff7f}), "32767");
  EXPECT_EQ(read(at("40001", "uint64"), {0xffff, 0xffff, 0xffff, 0xffff}), "18446744073709551615");
  EXPECT_EQ(read(at("40001", "int64", {{"modbus_order", "CDAB"}}), {0, 0, 0, 0x8000}),
            "-9223372036854775808");
  EXPECT_EQ(read(at("40001", "bit15"), {0x8000}), "1");
  EXPECT_EQ(read(at("coil:0", "bit0", {{"modbus_order", "DCBA"}}), {1}), "1");
}

}  // namespace
}  // namespace grove::modbus
