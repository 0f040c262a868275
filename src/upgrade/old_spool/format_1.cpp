#include <fmt/format.h>

#include <map>

#include "upgrade/old_log/sensors_digest.h"
#include "upgrade/old_spool/changes.h"

namespace grove::old {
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
  in.number();  // Where refusals were in doubt.
  decode(in, terms.clock);
  terms.sensors = read_sensors(in, campus);
  terms.segment = campus.sensors[terms.sensors.front()].segment;
  terms.token += terms.segment;  // As the client library did.
  terms.sensors_digest = sensors_digest(campus, terms.sensor_set());
  return terms;
}

void read_reading(ByteReader& in, SpooledLease& lease) {
  const Reading reading{in.number(no_round), in.number<std::uint32_t>(), in.number()};
  require_format(reading.position < lease.terms.sensors.size(), "a reading has no sensor");
  lease.filled.fill(reading.round, lease.terms.sensors[reading.position]);
  lease.rows.add_to_own_row(reading);
}

}  // namespace

Spool replay_format_1(std::span<const ByteView> records, const Campus& campus) {
  Spool spool;
  SpooledLease lease;
  for (const ByteView record : records) {
    for (ByteReader in(record); !in.done();) {
      switch (decoded<Change>(in)) {
        case Change::lease:
          lease.terms = read_lease(in, campus);
          break;
        case Change::progress:
          lease.progress.answered_below = in.number(no_round);
          lease.progress.passed_below = lease.progress.sealed_below = in.number(no_round);
          break;
        case Change::reading:
          read_reading(in, lease);
          break;
        case Change::receipt:
          if (spool.receipts.size() == max_receipts) spool.receipts.erase(spool.receipts.begin());
          spool.receipts.push_back(in.number());
          break;
      }
    }
  }
  lease.rows.drop_before(lease.progress.answered_below);
  const SegmentId segment = lease.terms.segment;
  spool.leases.emplace(segment, std::move(lease));
  return spool;
}

void refuse_foreign_spool() {
  throw UserError(
      "the spool holds sensors that this campus does not have. It was filled for another deployment or "
      "another version of the campus: move it away, or choose another with --spool");
}

}  // namespace grove::old
