#include "clients/devices/modbus/blocks.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/assert.h"

namespace grove::modbus {
namespace {

auto request_of(const ModbusPoint& point) { return std::tuple(point.unit_id, point.period, point.table); }

std::size_t end_of(const ModbusPoint& point) { return std::size_t{point.address} + point.words; }

}  // namespace

std::size_t Block::words() const {
  std::size_t end = 0;
  for (const PolledSensor& sensor : sensors) end = std::max(end, end_of(sensor.point));
  return end - first().address;
}

std::string Block::value_of(const PolledSensor& sensor, std::span<const std::uint16_t> answer) const {
  const ModbusPoint& point = sensor.point;
  GROVE_ASSERT(point.address >= first().address && end_of(point) - first().address <= answer.size());
  const auto own = answer.subspan(point.address - first().address, point.words);
  std::uint64_t bits = 0;
  for (std::size_t place = 0; place < own.size(); ++place) {
    const std::uint16_t word = own[point.swaps_words ? own.size() - 1 - place : place];
    const bool swaps = point.swaps_bytes && point.table >= ModbusPoint::Table::input;
    bits = bits << 16 | (swaps ? std::rotl(word, 8) : word);
  }
  const int unused_bits = 64 - 16 * point.words;
  switch (point.kind) {
    case ModbusPoint::Kind::signed_integer:
      return fmt::to_string(static_cast<std::int64_t>(bits << unused_bits) >> unused_bits);
    case ModbusPoint::Kind::floating:
      return unused_bits == 0 ? fmt::to_string(std::bit_cast<double>(bits))
                              : fmt::to_string(std::bit_cast<float>(static_cast<std::uint32_t>(bits)));
    case ModbusPoint::Kind::bit:
      return fmt::to_string(bits >> point.bit & 1);
    default:
      return fmt::to_string(bits);
  }
}

std::vector<Block> plan_blocks(std::span<PolledSensor> sensors) {
  std::ranges::sort(sensors, {}, [](const PolledSensor& sensor) {
    return std::pair(request_of(sensor.point), sensor.point.address);
  });
  std::vector<Block> blocks;
  while (!sensors.empty()) {
    const ModbusPoint& first = sensors.front().point;
    std::size_t count = 1;
    for (std::size_t end = end_of(first); count < sensors.size(); ++count) {
      const ModbusPoint& next = sensors[count].point;
      if (request_of(next) != request_of(first) || next.address > end) break;
      end = std::max(end, end_of(next));
      if (end - first.address > max_block_words) break;
    }
    blocks.push_back({sensors.first(count)});
    sensors = sensors.subspan(count);
  }
  return blocks;
}

}  // namespace grove::modbus
