#include "clients/devices/modbus/blocks.h"

#include <algorithm>
#include <tuple>

namespace grove::modbus {
namespace {

struct Extent {
  std::size_t first = 0;
  std::size_t end = 0;

  std::size_t size() const { return end - first; }
  Extent with(Extent other) const { return {std::min(first, other.first), std::max(end, other.end)}; }
};

Extent extent_of(const PolledSensor& sensor) {
  const ModbusPoint& point = sensor.point;
  const Extent own{point.start.address, std::size_t{point.start.address} + point.words};
  if (!point.factor || sensor.reads_factor_apart) return own;
  return own.with({point.factor->address, std::size_t{point.factor->address} + 1});
}

// What the sensors of a block have in common.
auto kind_of(const PolledSensor& sensor) {
  return std::tuple(sensor.point.period, sensor.point.start.table,
                    sensor.reads_factor_apart ? sensor.point.factor : std::nullopt);
}

std::size_t size_of_first_block(std::span<const PolledSensor> sensors, std::size_t max_words) {
  Extent extent = extent_of(sensors.front());
  std::size_t count = 1;
  for (; count < sensors.size() && kind_of(sensors[count]) == kind_of(sensors.front()); ++count) {
    const Extent next = extent_of(sensors[count]);
    if (next.first > extent.end || extent.with(next).size() > max_words) break;
    extent = extent.with(next);
  }
  return count;
}

}  // namespace

Request Block::request() const {
  Extent extent = extent_of(sensors.front());
  for (const PolledSensor& sensor : sensors) extent = extent.with(extent_of(sensor));
  Request request = request_for(sensors.front().point);
  request.start.address = extent.first;
  request.count = extent.size();
  return request;
}

std::vector<Request> Block::requests() const {
  const ModbusPoint& first = sensors.front().point;
  if (!first.factor || !sensors.front().reads_factor_apart) return {request()};
  const Request factor{first.unit_id, *first.factor, 1};
  return {factor, request(), factor};
}

Request request_for(const ModbusPoint& point) { return {point.unit_id, point.start, point.words}; }

bool fit_one_block(std::span<const PolledSensor> sensors, std::size_t max_words) {
  return size_of_first_block(sensors, max_words) == sensors.size();
}

std::vector<Block> plan_blocks(std::span<PolledSensor> sensors, std::size_t max_words) {
  for (PolledSensor& sensor : sensors) {
    const ModbusPoint& point = sensor.point;
    sensor.reads_factor_apart =
        point.factor && (point.factor->table != point.start.table || extent_of(sensor).size() > max_words);
  }
  std::ranges::sort(sensors, {}, [](const PolledSensor& sensor) {
    return std::pair(kind_of(sensor), extent_of(sensor).first);
  });
  std::vector<Block> blocks;
  while (!sensors.empty()) {
    blocks.push_back({sensors.first(size_of_first_block(sensors, max_words))});
    sensors = sensors.subspan(blocks.back().sensors.size());
  }
  return blocks;
}

}  // namespace grove::modbus
