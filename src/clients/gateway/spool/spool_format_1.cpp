#include "clients/gateway/spool/spool_format_1.h"

#include <fmt/format.h>

#include <map>

#include "model/moments/sensor_set.h"
#include "protocol/source/source_config.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_receipts = 1024;

enum class Change : std::uint8_t { lease, progress, reading, receipt, last = receipt };

// Format 1 knew a sensor by its name, its metric's name and its scale. It may since have been retired.
std::vector<SensorId> read_sensors(ByteReader& in, const Campus& campus) {
  std::multimap<std::string_view, SensorId> by_name;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) by_name.emplace(campus.sensors[id].name, id);
  std::vector<SensorId> sensors(in.count());
  for (SensorId& sensor : sensors) {
    const std::string name = in.text();
    const std::string metric_name = in.text();
    const std::string scale = in.text();
    sensor = max_sensor_ids;
    for (auto [same, end] = by_name.equal_range(name); same != end; ++same) {
      const Metric& metric = campus.metric_of(same->second);
      const std::string own_scale = fmt::format("{}+{}*{} {}", to_string(metric.min),
                                                to_string(metric.resolution), metric.steps, metric.unit);
      if (metric.name == metric_name && own_scale == scale) sensor = same->second;
    }
    if (sensor == max_sensor_ids) refuse_foreign_spool();
  }
  if (sensors.empty() || !std::ranges::is_sorted(sensors)) refuse_foreign_spool();
  return sensors;
}

LeaseTerms read_lease(ByteReader& in, const Campus& campus) {
  LeaseTerms terms{.token = in.number(), .token_was_granted = in.number<bool>()};
  in.number();  // Where refusals were in doubt. They all go to the file of undelivered readings now.
  decode(in, terms.clock);
  terms.sensors = read_sensors(in, campus);
  terms.segment = campus.sensors[terms.sensors.front()].segment;
  terms.token += terms.segment;  // As the client library did.
  terms.sensors_digest = source_config(campus, terms.sensors, terms.token).sensors_digest;
  return terms;
}

}  // namespace

FormerSpool read_format_1(const std::vector<Bytes>& records, const Campus& campus) {
  FormerSpool spool;
  for (const Bytes& record : records) {
    for (ByteReader in(record); !in.done();) {
      switch (decoded<Change>(in)) {
        case Change::lease:
          spool.terms = read_lease(in, campus);
          break;
        case Change::progress:
          spool.progress.answered_below = in.number(no_round);
          spool.progress.passed_below = spool.progress.sealed_below = in.number(no_round);
          break;
        case Change::reading:
          spool.readings.push_back({in.number(no_round), in.number<std::uint32_t>(), in.number()});
          require_format(spool.readings.back().position < spool.terms.sensors.size(),
                         "a reading in the spool has no sensor");
          break;
        case Change::receipt:
          if (spool.receipts.size() == max_receipts) spool.receipts.erase(spool.receipts.begin());
          spool.receipts.push_back(in.number());
          break;
      }
    }
  }
  return spool;
}

void refuse_foreign_spool() {
  throw UserError(
      "the spool holds sensors that this campus does not have. It was filled for another deployment or "
      "another version of the campus: move it away, or choose another with --spool");
}

}  // namespace grove::gateway
