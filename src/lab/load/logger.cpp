#include "lab/load/logger.h"

#include "lab/load/draws.h"

namespace grove::load {
namespace {

std::vector<std::uint32_t> dealt_to(std::size_t index, std::size_t logger_count, std::size_t sensor_count) {
  std::vector<std::uint32_t> positions;
  for (; index < sensor_count; index += logger_count) positions.push_back(static_cast<std::uint32_t>(index));
  return positions;
}

std::vector<LoadSensor> sensors_at(std::span<const std::uint32_t> positions, const Lane& lane) {
  std::vector<LoadSensor> sensors;
  sensors.reserve(positions.size());
  for (const std::uint32_t position : positions) sensors.push_back(lane.sensors[position]);
  return sensors;
}

}  // namespace

Logger::Logger(const Lane& lane, const LoadOptions& options, std::size_t index)
    : positions_(dealt_to(index, lane.loggers.size(), lane.sensors.size())),
      sensors_(sensors_at(positions_, lane)),
      readings_(sensors_, options, 0),
      period_(lane.loggers[index]),
      next_flush_(static_cast<Micros>(fraction_at(key_of(options.seed, Draw::flush), sensors_.front().id) *
                                      static_cast<double>(period_))) {}

void Logger::flush(Round end, Micros now) {
  if (end > undelivered_.end) flushes_.push_back({undelivered_.end = end, std::min(now, next_flush_)});
  if (next_flush_ <= now) next_flush_ += ((now - next_flush_) / period_ + 1) * period_;
}

Micros Logger::arrival_of(Round round) const {
  return std::ranges::upper_bound(flushes_, round, {}, &Flush::end)->at;
}

void Logger::forget_before(Round round) {
  while (!flushes_.empty() && flushes_.front().end <= round) flushes_.pop_front();
}

}  // namespace grove::load
