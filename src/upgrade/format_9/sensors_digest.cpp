#include "upgrade/format_9/sensors_digest.h"

#include <boost/crc.hpp>
#include <utility>

namespace grove::format_9 {

std::uint64_t sensors_digest(const Campus& campus, const SensorSet& sensors) {
  boost::crc_32_type digest;
  const Metric* last_metric = nullptr;
  std::string scale;
  sensors.for_each([&](SensorId sensor) {
    const Metric& metric = campus.metric_of(sensor);
    if (std::exchange(last_metric, &metric) != &metric) {
      scale = ' ' + to_string(metric.min) + ' ' + to_string(metric.resolution) + ' ' +
              std::to_string(metric.steps) + '\n';
    }
    const std::string& name = campus.sensors[sensor].name;
    digest.process_bytes(name.data(), name.size());
    digest.process_bytes(scale.data(), scale.size());
  });
  return digest.checksum();
}

}  // namespace grove::format_9
