#include "protocol/seats/sensors_digest.h"

#include <boost/crc.hpp>

namespace grove {

std::uint64_t sensors_digest(const Campus& campus, const SensorSet& sensors) {
  boost::crc_32_type digest;
  sensors.for_each([&](SensorId sensor) {
    const Metric& metric = campus.metric_of(sensor);
    const std::string line = campus.sensors[sensor].name + ' ' + to_string(metric.min) + ' ' +
                             to_string(metric.resolution) + ' ' + std::to_string(metric.steps) + '\n';
    digest.process_bytes(line.data(), line.size());
  });
  return digest.checksum();
}

}  // namespace grove
