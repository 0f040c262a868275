// The stored form of a campus. docs/dev/protocol.md describes it.
#include <absl/strings/ascii.h>

#include <bit>
#include <charconv>
#include <tuple>

#include "base/bytes.h"
#include "model/campus/campus.h"
#include "model/campus/former_settings.h"
#include "model/campus/limits.h"
#include "model/campus/numbering.h"
#include "model/campus/packed_slice.h"

namespace grove {
namespace {

constexpr std::uint64_t format_version = 9;
constexpr std::uint64_t last_format_without_meters = 8;
constexpr std::uint64_t last_format_without_bands = 4;
constexpr std::uint64_t slice_format = 7;

// Sensors that are alike but for a number at the end of their names, which counts up, are stored once.
struct Run {
  std::string_view stem;
  std::uint32_t first_number = 0;
  std::size_t length = 0;  // 0 for one sensor, whose name is the stem.
};

Run first_run(std::span<const Sensor> sensors) {
  const Sensor& first = sensors.front();
  if (first.name.empty() || !absl::ascii_isdigit(first.name.back())) return {first.name};
  Run run{std::string_view(first.name).substr(0, first.name.find_last_not_of("0123456789") + 1)};
  std::from_chars(first.name.data() + run.stem.size(), first.name.data() + first.name.size(),
                  run.first_number);
  const auto attributes = [](const Sensor& sensor) {
    return std::tie(sensor.series, sensor.segment, sensor.added_in, sensor.retired_in, sensor.own_tags);
  };
  for (const Sensor& sensor : sensors) {
    const std::string_view name = sensor.name;
    if (attributes(sensor) != attributes(first) || !name.starts_with(run.stem) ||
        name.substr(run.stem.size()) != std::to_string(run.first_number + run.length)) {
      break;
    }
    ++run.length;
  }
  return run.length == 0 ? Run{first.name} : run;
}

bool is_calibrated(const Sensor& sensor) { return sensor.calibration != nullptr; }

class Encoder : ByteWriter {
 public:
  using ByteWriter::ByteWriter;

  // An older format leaves out what it has no place for.
  void put(const Campus& campus, std::uint64_t format) {
    put_all(format, campus.name, campus.version, campus.grace, campus.round_period, campus.retention);
    if (format >= 2) put(campus.outage);
    put_all(campus.group_by, addresses_with_former_settings(campus), campus.metrics, campus.series,
            campus.tag_sets, campus.nodes, campus.links, campus.segments, campus.sensors.size());
    put_runs(campus.sensors.stored());
    if (format < 2) return;
    for (const Metric& metric : campus.metrics) put(metric.has_extremes);
    put_key_generations(campus.nodes);
    put_key_generations(campus.segments);
    put_all(campus.replica_key_generations, campus.gateways);
    put_holds(campus.sensors);
    put(campus.origin.has_value());
    if (campus.origin) put(*campus.origin);
    if (format >= 3) put_calibrations(campus.sensors);
    if (format < 4) return;
    put(campus.lasting_names.size());
    for (const auto& [id, name] : campus.lasting_names) put_all(id, name);
    if (format < 8) return;
    for (const Metric& metric : campus.metrics) put(metric.bands);
    for (const GatewayEntry& gateway : campus.gateways) put(gateway.hosts);
    put_all(campus.minute_retention, campus.hour_retention, campus.backup_folder);
    if (format < 9) return;
    for (const Metric& metric : campus.metrics)
      put_all(static_cast<unsigned>(metric.kind), metric.per_sensor);
  }

 private:
  [[gnu::flatten]] void put_runs(std::span<const Sensor> rest) {
    while (!rest.empty()) {
      const Sensor& first = rest.front();
      const Run run = first_run(rest);
      put_all(run.length, run.first_number, run.stem);
      put_all(first.series, first.segment, first.added_in, first.retired_in, first.own_tags);
      rest = rest.subspan(std::max<std::size_t>(run.length, 1));
    }
  }
  void put_key_generations(const auto& entries) {
    put(std::ranges::count_if(entries, [](const auto& entry) { return entry.key_generation != 0; }));
    for (std::size_t id = 0; id < entries.size(); ++id) {
      if (entries[id].key_generation != 0) put_all(id, entries[id].key_generation);
    }
  }
  // Each sensor whose hold differs from that of the one before it.
  void put_holds(const std::vector<Sensor>& sensors) {
    std::vector<std::size_t> ids;
    for (std::size_t id = 0; id < sensors.size(); ++id) {
      if (sensors[id].hold != (id == 0 ? 0 : sensors[id - 1].hold)) ids.push_back(id);
    }
    put(ids.size());
    for (const std::size_t id : ids) put_all(id, sensors[id].hold);
  }
  void put_calibrations(const std::vector<Sensor>& sensors) {
    put(std::ranges::count_if(sensors, is_calibrated));
    for (std::size_t id = 0; id < sensors.size(); ++id) {
      if (const auto& own = sensors[id].calibration) put_all(id, own->unit, own->scale, own->offset);
    }
  }
  void put_all(const auto&... fields) { (put(fields), ...); }
  void put(std::integral auto value) { number(value); }
  // Round rates have zeros in their low bytes, which LEB128 drops once they are swapped.
  void put(double rate) { number(__builtin_bswap64(std::bit_cast<std::uint64_t>(rate))); }
  void put(std::string_view value) { text(value); }
  void put(Decimal value) { text(to_string(value)); }
  void put(const Metric& metric) {
    put_all(metric.name, metric.unit, metric.min, metric.resolution, metric.steps, metric.error_codes,
            metric.max);
  }
  void put(const Series& series) { put_all(series.metric, series.group); }
  void put(const Node& node) { put_all(node.name, node.retired); }
  void put(const Link& link) { put_all(link.a, link.b, link.mbps); }
  void put(const Segment& segment) { put_all(segment.name, segment.relays, segment.mbps, segment.tags); }
  void put(const GatewayEntry& gateway) {
    put_all(gateway.name, gateway.host, gateway.segments, gateway.options);
  }
  void put(const Tags& tags) {
    number(tags.size());
    for (const auto& [tag, value] : tags) put_all(tag, value);
  }
  template <class Item>
  void put(const std::vector<Item>& items) {
    number(items.size());
    for (const Item& item : items) put(item);
  }
  template <class Item>
  void put(const IdTable<Item>& items) {
    put(static_cast<const std::vector<Item>&>(items));
  }
};

class Decoder : ByteReader {
 public:
  using ByteReader::ByteReader;

  Campus campus() && {
    const std::uint64_t format = number();
    require_format((format >= 1 && format <= last_format_without_bands) ||
                       format == last_format_without_meters || format == format_version,
                   "the stored campus has an unknown format version");
    campus_.name = text();
    campus_.version = number<std::uint32_t>();
    campus_.grace = number<Micros>(max_duration);
    campus_.round_period = number<Micros>(max_round_period);
    campus_.retention = number<Micros>(max_duration);
    campus_.outage = format == 1 ? default_outage(campus_.grace) : number<Micros>(max_duration);
    campus_.group_by = list(max_tags, [&] { return text(); });
    campus_.addresses = tags();
    campus_.metrics = list(max_ids, [&] { return metric(); });
    campus_.series = table([&] { return Series{id_in(campus_.metrics), tags()}; });
    campus_.tag_sets = list(remaining(), [&] { return tags(); });
    campus_.nodes = table([&] { return Node{text(), number(1) == 1}; });
    campus_.links = list(max_links, [&] { return Link{id_in(campus_.nodes), id_in(campus_.nodes), rate()}; });
    campus_.segments = table([&] { return segment(); });
    const auto sensors = number<std::size_t>(max_ids);
    campus_.sensors.reserve(sensors);
    while (campus_.sensors.size() < sensors) add_run(sensors - campus_.sensors.size());
    if (format >= 2) {
      for (Metric& metric : campus_.metrics) metric.has_extremes = number(1) == 1;
      add_key_generations(campus_.nodes);
      add_key_generations(campus_.segments);
      campus_.replica_key_generations = list(remaining(), [&] { return number<std::uint32_t>(); });
      campus_.gateways = list(max_segments, [&] { return GatewayEntry{text(), text(), texts(), texts()}; });
      add_holds();
      if (number(1) == 1) campus_.origin = number<Micros>(max_origin);
    }
    if (format >= 3) add_calibrations();
    if (format >= 4) add_lasting_names();
    if (format >= 8) {
      add_bands();
      for (GatewayEntry& gateway : campus_.gateways) gateway.hosts = texts();
      campus_.minute_retention = number<Micros>(max_duration);
      campus_.hour_retention = number<Micros>(max_duration);
      campus_.backup_folder = text();
    }
    if (format >= 9) add_kinds();
    require_format(done(), "the stored campus has bytes past its end");
    require_format(!campus_.nodes.empty(), "the stored campus has no collector");
    require_format(campus_.round_period >= min_round_period, "the stored round period is too short");
    take_former_settings_from_addresses(campus_);
    count_sensors_in_service(campus_);
    return std::move(campus_);
  }

 private:
  template <class Read>
  auto list(std::size_t limit, Read read) -> std::vector<decltype(read())> {
    std::vector<decltype(read())> items;
    for (auto left = number<std::size_t>(limit); left > 0; --left) items.push_back(read());
    return items;
  }

  template <class Read>
  auto table(Read read) -> IdTable<decltype(read())> {
    return IdTable<decltype(read())>(list(max_ids, read));
  }

  std::uint32_t id_in(const auto& items) {
    const auto id = number<std::uint32_t>();
    require_format(id < items.size(), "the stored campus refers to an entry that it lacks");
    return id;
  }

  void add_key_generations(auto& entries) {
    for (std::size_t left = count(); left > 0; --left) {
      auto& entry = entries[id_in(entries)];
      entry.key_generation = number<std::uint32_t>();
    }
  }

  void add_holds() {
    auto from = campus_.sensors.begin();
    Micros hold = 0;
    for (std::size_t left = count(); left > 0; --left) {
      const auto change = campus_.sensors.begin() + id_in(campus_.sensors);
      require_format(change >= from, "the stored holds are out of order");
      for (; from != change; ++from) from->hold = hold;
      hold = number<Micros>(max_duration);
    }
    for (; from != campus_.sensors.end(); ++from) from->hold = hold;
  }

  void add_calibrations() {
    for (std::size_t left = count(); left > 0; --left) {
      Sensor& sensor = campus_.sensors[id_in(campus_.sensors)];
      sensor.calibration = std::make_shared<const Calibration>(Calibration{text(), decimal(), decimal()});
    }
  }

  void add_lasting_names() {
    for (std::size_t left = count(); left > 0; --left) {
      const SensorId id = id_in(campus_.sensors);
      campus_.lasting_names[id] = text();
    }
  }

  void add_bands() try {
    for (Metric& metric : campus_.metrics) {
      metric.bands = list(max_band_edges, [&] { return decimal(); });
      metric.band_edges = band_edges_of(metric.bands, metric.min, metric.resolution, metric.steps);
    }
  } catch (const UserError& error) {
    throw MalformedInput(error.what());
  }

  void add_kinds() {
    for (Metric& metric : campus_.metrics) {
      metric.kind = static_cast<MetricKind>(number(static_cast<unsigned>(MetricKind::counter)));
      metric.per_sensor = number(1) == 1;
    }
  }

  std::vector<std::string> texts() {
    return list(remaining(), [&] { return text(); });
  }

  Tags tags() {
    Tags tags;
    for (std::size_t left = count(); left > 0; --left) tags.insert(Tags::value_type{text(), text()});
    return tags;
  }

  double rate() {
    const auto mbps = std::bit_cast<double>(__builtin_bswap64(number()));
    require_format(mbps >= min_mbps && mbps <= max_mbps, "a stored rate is out of range");
    return mbps;
  }

  Decimal decimal() {
    const auto value = parse_decimal(as_text(blob()));
    require_format(value.has_value(), "a stored decimal is not a number");
    return *value;
  }

  Metric metric() {
    Metric metric{text(),    text(),   decimal(),
                  decimal(), number(), list(max_error_codes, [&] { return decimal(); }),
                  decimal()};
    try {
      require_format(metric.steps == count_steps(metric.min, metric.max, metric.resolution),
                     "a stored metric's steps do not match its range");
    } catch (const UserError& error) {
      throw MalformedInput(error.what());
    }
    return metric;
  }

  Segment segment() {
    return {text(), list(max_relays, [&] { return id_in(campus_.nodes); }), rate(), tags(), {}};
  }

  [[gnu::flatten]] void add_run(std::size_t most) {
    const auto length = number<std::size_t>(most);
    const auto first_number = number<std::uint32_t>();
    Sensor sensor{text(),
                  id_in(campus_.series),
                  id_in(campus_.segments),
                  number<std::uint32_t>(campus_.version),
                  number<std::uint32_t>(campus_.version),
                  id_in(campus_.tag_sets)};
    require_format(sensor.name.size() <= 2 * max_text_bytes, "a stored sensor's name is too long");
    require_format(sensor.retired() || !campus_.segments[sensor.segment].relays.empty(),
                   "a stored sensor is on a retired segment");
    if (length == 0) return campus_.sensors.push_back(std::move(sensor));
    append_sensors(campus_, sensor, first_number, length);
  }

  Campus campus_;
};

std::string encode_in(std::uint64_t format, const Campus& campus) {
  Bytes stored;
  Encoder(stored).put(campus, format);
  return std::string(as_text(stored));
}

std::string encode_slice(const PackedSlice& slice) {
  Bytes stored;
  ByteWriter out(stored);
  out.number(slice_format);
  for (const PackedSlice::Ids* ids : {&slice.series, &slice.sensors, &slice.segments, &slice.nodes}) {
    out.number(ids->end);
    out.number(ids->stored.size());
    std::uint32_t next = 0;
    for (const std::uint32_t id : ids->stored) out.number(id - std::exchange(next, id + 1));
  }
  return std::string(as_text(stored)) + encode_numbered(slice.campus);
}

// From after its format, and up to its campus.
PackedSlice decode_ids(ByteReader& in) {
  PackedSlice slice;
  for (PackedSlice::Ids* ids : {&slice.series, &slice.sensors, &slice.segments, &slice.nodes}) {
    ids->end = in.number<std::size_t>(max_ids);
    for (std::size_t left = in.count(), next = 0; left > 0; --left) {
      next += in.number<std::size_t>(max_ids);
      require_format(next < ids->end, "the stored slice has an id that its campus lacks");
      ids->stored.push_back(static_cast<std::uint32_t>(next++));
    }
  }
  return slice;
}

PackedSlice decode_slice(ByteReader& in) {
  PackedSlice slice = decode_ids(in);
  const Campus& campus = slice.campus = Decoder(in.rest()).campus();
  require_format(campus.series.size() == slice.series.stored.size() &&
                     campus.sensors.size() == slice.sensors.stored.size() &&
                     campus.segments.size() == slice.segments.stored.size() &&
                     campus.nodes.size() == slice.nodes.stored.size() &&
                     slice.nodes.stored.front() == collector_node,
                 "the stored slice's ids do not match its entries");
  return slice;
}

}  // namespace

// Programs of 0.3.0 read format 2. They must stop at a calibration, since they would not apply it.
std::string encode_numbered(const Campus& campus) {
  if (campus.is_slice()) return encode_slice(packed(campus));
  if (campus.has_meters() || std::ranges::any_of(campus.metrics, &Metric::per_sensor))
    return encode_in(format_version, campus);
  const auto has_hosts = [](const GatewayEntry& gateway) { return !gateway.hosts.empty(); };
  if (campus.has_bands() || campus.minute_retention != 0 || !campus.backup_folder.empty() ||
      std::ranges::any_of(campus.gateways, has_hosts))
    return encode_in(last_format_without_meters, campus);
  if (!campus.lasting_names.empty()) return encode_in(last_format_without_bands, campus);
  return encode_in(std::ranges::any_of(campus.sensors, is_calibrated) ? 3 : 2, campus);
}

std::string encode_numbered_for_sources(const Campus& campus) {
  if (campus.is_slice() || !campus.gateways.empty()) return encode_numbered(campus);
  std::string oldest = encode_in(1, campus);
  std::string newest = encode_numbered(campus);
  return encode_numbered(decode_numbered(oldest)) == newest ? oldest : newest;
}

bool differ_for_their_site(std::string_view one, std::string_view other) {
  const auto content = [](ByteReader& in) {
    const PackedSlice slice = decode_ids(in);
    const std::uint64_t format = in.number();
    const std::string name = in.text();
    in.number();  // The version.
    return std::tuple(slice.series.stored, slice.sensors.stored, slice.segments.stored, slice.nodes.stored,
                      format, name, as_text(in.rest()));
  };
  ByteReader first(as_bytes(one));
  ByteReader last(as_bytes(other));
  return first.number() != slice_format || last.number() != slice_format || content(first) != content(last);
}

Campus decode_numbered(std::string_view stored) {
  ByteReader in(as_bytes(stored));
  return in.number() == slice_format ? unpacked(decode_slice(in)) : Decoder(as_bytes(stored)).campus();
}

}  // namespace grove
