#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "model/campus/decimal.h"
#include "model/campus/id_table.h"

namespace grove {

using Tags = std::map<std::string, std::string>;

// "kind". Sensors of an additive metric add up, as kW do. Each sensor of a counter counts up, as kWh do.
enum class MetricKind : std::uint8_t { plain, additive, counter };

// The tag in which a series of a metric with "per_sensor" has its sensor's name.
inline constexpr const char* sensor_tag = "sensor";

struct Metric {
  std::string name;
  std::string unit;
  Decimal min;
  Decimal resolution;
  std::uint64_t steps = 0;  // A reading is a whole number from 0 to steps.
  std::vector<Decimal> error_codes;
  Decimal max;                 // As the file gives it: less than one step above the highest reading.
  bool has_extremes = false;   // "extremes"
  std::vector<Decimal> bands;  // The edges between them, as the file gives them.
  std::vector<std::uint64_t> band_edges;  // For each of those, the least reading that is not below it.
  MetricKind kind = MetricKind::plain;
  bool per_sensor = false;

  // A counter's rises follow from each meter's own readings, even if its results show only groups.
  bool has_series_per_sensor() const { return per_sensor || kind == MetricKind::counter; }
};

// Only a counter has several series with the same metric and group: one for each sensor's name.
struct Series {
  MetricId metric = 0;
  Tags group;
  std::uint32_t sensor_count = 0;  // Retired sensors are not counted.
};

// A sensor entry's "unit", "scale" and "offset": what the device sends, times scale, plus offset, is in unit.
struct Calibration {
  std::string unit;  // Empty if none is declared.
  Decimal scale{1, 0};
  Decimal offset;

  bool operator==(const Calibration&) const = default;
};

struct Sensor {
  std::string name;
  SeriesId series = 0;
  SegmentId segment = 0;
  std::uint32_t added_in = 1;    // A campus version.
  std::uint32_t retired_in = 0;  // A campus version, or 0 while in service.
  std::uint32_t own_tags = 0;    // An index into Campus::tag_sets.
  Micros hold = 0;  // "hold_s", its own or its metric's: how long a value stands. 0 if it counts once.
  std::shared_ptr<const Calibration> calibration;  // Null if it declares nothing.

  bool retired() const { return retired_in != 0; }
  // What a slice has for the ids of other sites.
  static Sensor blank() { return {.retired_in = 1}; }
};

struct Segment {
  std::string name;
  std::vector<NodeId> relays;  // The home first. Empty once retired.
  double mbps = 0;
  Tags tags;
  std::vector<SensorId> sensors;     // Those in service, in increasing order.
  std::uint32_t key_generation = 0;  // As for a node.

  // In a slice, another site's segment has no name, or one that no file can give.
  static std::string foreign_name(SegmentId id) { return '#' + std::to_string(id); }
  bool is_foreign() const { return name.empty() || name.starts_with('#'); }
};

struct Node {
  std::string name;
  bool retired = false;
  // Earlier keys are shut out. It rises with `grove rotate`, and when a retired name comes back.
  std::uint32_t key_generation = 0;

  static Node blank() { return {.retired = true}; }
};

struct Link {
  NodeId a = 0;
  NodeId b = 0;
  double mbps = 0;
};

// A `grove gateway` that a real deployment runs.
struct GatewayEntry {
  std::string name;
  std::string host;                   // It may get a reserve: see gateway_hosts.h.
  std::vector<std::string> segments;  // Names or patterns.
  std::vector<std::string> options;
  std::vector<std::string> hosts;  // In place of `host`. It runs on just these.

  std::span<const std::string> named_hosts() const { return hosts.empty() ? std::span(&host, 1) : hosts; }
};

// The values that edits have overwritten, each under the Unix time until which it held.
template <class Value>
using Formers = std::map<Micros, Value>;

// A source that is cut off gets no less time than one that is merely silent.
constexpr Micros default_outage(Micros grace) { return std::max(3600 * second, grace); }

// A checked campus. An id is an index into its table. Edits only append and retire, so ids keep their
// meaning in every later version: a changed metric, series or sensor is a new one. Links have no lasting id.
struct Campus {
  std::string name;
  std::uint32_t version = 1;
  Micros grace = 60 * second;             // "grace_s"
  Micros outage = default_outage(grace);  // "outage_s"
  Micros round_period = 25'000;           // "round_ms"
  Micros retention = 0;                   // "retention_s"; 0 keeps rounds for ever.
  Micros minute_retention = 0;            // "minute_retention_s"; likewise for summaries by the minute.
  Micros hour_retention = 0;              // "hour_retention_s"
  std::optional<Micros> origin;           // "origin": when round 0 starts. By default, at the first start.
  std::vector<std::string> group_by;
  std::vector<Metric> metrics;
  IdTable<Series> series;
  IdTable<Sensor> sensors;
  IdTable<Segment> segments;
  IdTable<Node> nodes;  // nodes[collector_node] is the collector, and the rest are relays.
  std::vector<Link> links;
  std::string backup_folder;  // "backup_folder": where installed replicas back up each day, if anywhere.
  std::map<std::string, std::string> addresses;  // "addresses": where nodes listen in a real deployment.
  std::vector<Tags> tag_sets = {Tags{}};         // The distinct values of sensors' own tags.
  std::vector<GatewayEntry> gateways;
  std::vector<std::uint32_t> replica_key_generations;  // Replica 1 first. Those past the end are 0.
  std::map<SensorId, std::string> lasting_names;       // Only those that differ from the id's own name.
  // See former_settings.h.
  std::map<SensorId, Formers<Calibration>> former_calibrations;
  std::map<MetricId, Formers<std::vector<Decimal>>> former_error_codes;

  // See slice.h.
  bool is_slice() const { return sensors.is_sparse(); }
  // All the ids that edits have given to one sensor share it, even if they have respelt its name.
  std::string_view lasting_name(SensorId sensor) const {
    const auto found = lasting_names.find(sensor);
    return found == lasting_names.end() ? sensors[sensor].name : found->second;
  }
  const Metric& metric_of(SensorId sensor) const { return metrics[series[sensors[sensor].series].metric]; }
  bool has_extremes() const { return std::ranges::any_of(metrics, &Metric::has_extremes); }
  bool has_bands() const {
    return std::ranges::any_of(metrics, [](const Metric& metric) { return !metric.bands.empty(); });
  }
  bool has_meters() const {
    return std::ranges::any_of(metrics, [](const Metric& one) { return one.kind != MetricKind::plain; });
  }
};

// Reads a campus file as users write it. Throws UserError naming the entry and the cause.
// No series of the result can overflow: sensor_count * steps^2 < 2^128.
// Every home relay with sensors has a path to the collector; other relays need not.
Campus parse_campus(std::string_view json);

// Told of each field that Grove does not know and that does not start with "x-". If it returns, the field is
// ignored.
using OnUnknownField = std::function<void(std::string_view field, const std::string& message)>;
[[noreturn]] void refuse_unknown_field(std::string_view field, const std::string& message);

// Like parse_campus, from a file or the text that was read from it. The messages then name its path.
Campus load_campus(const std::filesystem::path& file);
Campus load_campus(const std::filesystem::path& file, std::string_view text,
                   const OnUnknownField& on_unknown = refuse_unknown_field);

// The text of a campus file. Throws UserError if it cannot be read or is too large.
std::string read_campus_text(const std::filesystem::path& file);

// The next version of `current`, with the content of `as_written` and the ids of `current`.
// Throws UserError if the edit renames the collector, changes round_ms or origin, or passes a limit.
Campus apply_edit(const Campus& current, const Campus& as_written);

// Raises the key generations of `next` to what `known` demands of the same names. A restore takes the
// collector's campus back in time, and must not revive a key that was shut out since.
void keep_keys_shut_out(Campus& next, const Campus& known);

// The stored form, which keeps ids and retired entries. Decoding throws MalformedInput.
std::string encode_numbered(const Campus& campus);
// The same in the oldest format that holds all of it, since devices that read it are seldom updated.
std::string encode_numbered_for_sources(const Campus& campus);
Campus decode_numbered(std::string_view stored);

}  // namespace grove
