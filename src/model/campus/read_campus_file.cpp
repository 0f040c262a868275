#include <absl/time/time.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/errors.h"
#include "base/nearest_word.h"
#include "base/parallel.h"
#include "model/campus/campus_file.h"
#include "model/campus/json_value.h"
#include "model/campus/limits.h"
#include "model/campus/segment_texts.h"

namespace grove {
namespace {

using Kind = JsonValue::Kind;

constexpr std::string_view own_field_prefix = "x-";

// A kind of JSON object in the file.
struct Level {
  std::string_view name;
  std::vector<std::string_view> fields;

  bool has(std::string_view field) const { return std::ranges::find(fields, field) != fields.end(); }
};

const Level campus_level{"the campus",
                         {"name", "origin", "round_ms", "grace_s", "outage_s", "retention_s",
                          "minute_retention_s", "hour_retention_s", "backup_folder", "metrics", "group_by",
                          "collector", "relays", "links", "segments", "addresses", "gateways"}};
const Level metric_level{"a metric",
                         {"name", "unit", "min", "max", "resolution", "error_codes", "hold_s", "extremes",
                          "bands", "kind", "per_sensor"}};
const Level link_level{"a link", {"a", "b", "mbps"}};
const Level segment_level{"a segment", {"name", "relays", "mbps", "tags", "sensors"}};
const Level gateway_level{"a gateway", {"name", "host", "hosts", "segments", "options"}};
const Level sensor_level{"a sensor",
                         {"name", "metric", "count", "tags", "hold_s", "unit", "scale", "offset"}};

std::string advice_on(std::string_view unknown, const Level& level) {
  if (const auto nearest = nearest_word(unknown, level.fields))
    return fmt::format("did you mean \"{}\"?", *nearest);
  for (const Level* other :
       {&campus_level, &metric_level, &segment_level, &sensor_level, &link_level, &gateway_level}) {
    if (other->has(unknown)) return fmt::format("it belongs to {}, not to {}.", other->name, level.name);
  }
  return fmt::format("{} has {}.", level.name, fmt::join(level.fields, ", "));
}

// One JSON object of the file. It knows its place, which only a message ever spells out.
class Entry {
 public:
  Entry(const JsonValue& value, const Level& level, const OnUnknownField& on_unknown,
        const Entry* parent = nullptr, std::string_view list = {}, std::size_t index = 0)
      : value_(value), on_unknown_(on_unknown), parent_(parent), list_(list), index_(index) {
    if (value.kind != Kind::object) fail("must be an object, in { }");
    // First, since a misspelt field is also a missing one.
    for (const JsonValue& member : value.items) {
      if (level.has(member.key) || member.key.starts_with(own_field_prefix)) continue;
      on_unknown(member.key,
                 fmt::format("{}: unknown field {}: {} Fields of your own must start with \"{}\"", place(),
                             shown(member.key), advice_on(member.key, level), own_field_prefix));
    }
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw UserError(fmt::format("{}: {}", place(), cause));
  }

  bool has(std::string_view key) const { return value_.find(key) != nullptr; }

  std::string text(std::string_view key) const { return text_of(field(key), key); }

  Decimal number(std::string_view key) const { return number_of(field(key), key); }

  bool flag(std::string_view key) const {
    if (!has(key)) return false;
    if (field(key).kind != Kind::boolean)
      fail(fmt::format("\"{}\" must be true or false, without quotes", key));
    return field(key).text == "true";
  }

  double mbps() const { return to_double(number("mbps")); }

  std::optional<Micros> duration(std::string_view key, std::uint32_t digits_per_unit) const {
    if (!has(key)) return std::nullopt;
    const Decimal amount = number(key);
    if (amount.scale > digits_per_unit)
      fail(fmt::format("\"{}\" must be a whole number of microseconds", key));
    const auto micros = units_at(amount, digits_per_unit);
    if (!micros || *micros < 0 || *micros > max_duration)
      fail(fmt::format("\"{}\" must be from 0 to 100 years", key));
    return static_cast<Micros>(*micros);
  }

  std::optional<Micros> time(std::string_view key) const {
    if (!has(key)) return std::nullopt;
    absl::Time time;
    if (!absl::ParseTime(absl::RFC3339_full, text(key), &time, nullptr)) {
      fail(fmt::format("\"{}\" must be a time with its zone, such as 2016-01-01T00:00:00Z, not {}", key,
                       shown(text(key))));
    }
    if (time < absl::UnixEpoch() || time > absl::FromUnixMicros(max_origin))
      fail(fmt::format("\"{}\" must be from 1970 to 2100", key));
    return absl::ToUnixMicros(time);
  }

  std::vector<std::string> texts(std::string_view key) const {
    std::vector<std::string> texts;
    for (const JsonValue& item : list(key)) texts.push_back(text_of(item, key));
    return texts;
  }

  std::vector<Decimal> numbers(std::string_view key) const {
    std::vector<Decimal> numbers;
    for (const JsonValue& item : list(key)) numbers.push_back(number_of(item, key));
    return numbers;
  }

  Tags dictionary(std::string_view key) const {
    Tags pairs;
    if (!has(key)) return pairs;
    const JsonValue& object = field(key);
    if (object.kind != Kind::object) fail(fmt::format("\"{}\" must be an object, in {{ }}", key));
    for (const JsonValue& pair : object.items) {
      if (pair.kind != Kind::null && !pairs.emplace(pair.key, text_of(pair, pair.key)).second) {
        fail(fmt::format("\"{}\" has {} twice", key, shown(pair.key)));
      }
    }
    return pairs;
  }

  template <class Read>
  auto entries(std::string_view key, const Level& level, Read read) const {
    std::vector<decltype(read(*this))> entries;
    const std::vector<JsonValue>& items = list(key);
    entries.reserve(items.size());
    for (const JsonValue& item : items)
      entries.push_back(read(Entry(item, level, on_unknown_, this, key, entries.size())));
    return entries;
  }

 private:
  std::string place() const {
    if (parent_ == nullptr) return "the campus";
    std::string place = parent_->parent_ == nullptr ? "" : parent_->place() + ", ";
    place += fmt::format("{}[{}]", list_, index_);
    if (const JsonValue* name = value_.find("name")) place += fmt::format(" ({})", shown(name->text));
    return place;
  }

  const JsonValue& field(std::string_view key) const {
    if (!has(key)) fail(fmt::format("\"{}\" is missing", key));
    if (std::ranges::count(value_.items, key, &JsonValue::key) > 1)
      fail(fmt::format("\"{}\" is given twice", key));
    return *value_.find(key);
  }

  const std::vector<JsonValue>& list(std::string_view key) const {
    const JsonValue& value = field(key);
    if (value.kind != Kind::array) fail(fmt::format("\"{}\" must be a list, in [ ]", key));
    return value.items;
  }

  // A number counts as text, since people write "floor": 3.
  std::string text_of(const JsonValue& value, std::string_view key) const {
    if (value.kind == Kind::null || value.kind == Kind::array || value.kind == Kind::object) {
      fail(fmt::format("\"{:.80}\" must hold text", key));
    }
    return value.text;
  }

  Decimal number_of(const JsonValue& value, std::string_view key) const {
    if (const auto number = parse_decimal(value.text)) return *number;
    if (NumberText::scan(value.text)) {
      fail(fmt::format("\"{}\" is {:.80}, which needs more than {} digits and could overflow", key,
                       value.text, max_decimal_digits));
    }
    fail(fmt::format("\"{}\" must be a number{}", key,
                     value.text.empty() ? "" : fmt::format(", not {}", shown(value.text))));
  }

  const JsonValue& value_;
  const OnUnknownField& on_unknown_;
  const Entry* parent_;
  std::string_view list_;
  std::size_t index_;
};

MetricKind read_kind(const Entry& entry) {
  if (!entry.has("kind")) return MetricKind::plain;
  const std::optional<MetricKind> kind = metric_kind_named(entry.text("kind"));
  if (!kind) {
    entry.fail(
        fmt::format(R"("kind" must be "additive", "counter" or "plain", not {})", shown(entry.text("kind"))));
  }
  return *kind;
}

CampusFile::MetricEntry read_metric(const Entry& entry) {
  return {entry.text("name"),
          entry.has("unit") ? entry.text("unit") : "",
          entry.number("min"),
          entry.number("max"),
          entry.number("resolution"),
          entry.has("error_codes") ? entry.numbers("error_codes") : std::vector<Decimal>{},
          entry.duration("hold_s", 6),
          entry.flag("extremes"),
          entry.has("bands") ? entry.numbers("bands") : std::vector<Decimal>{},
          read_kind(entry),
          entry.flag("per_sensor")};
}

CampusFile::LinkEntry read_link(const Entry& entry) {
  return {entry.text("a"), entry.text("b"), entry.mbps()};
}

CampusFile::SensorEntry read_sensor(const Entry& entry) {
  CampusFile::SensorEntry sensor{
      entry.text("name"), entry.text("metric"), {}, entry.dictionary("tags"), entry.duration("hold_s", 6)};
  if (entry.has("unit")) sensor.calibration.unit = entry.text("unit");
  if (entry.has("scale")) sensor.calibration.scale = entry.number("scale");
  if (entry.has("offset")) sensor.calibration.offset = entry.number("offset");
  if (entry.has("count")) {
    const Decimal count = entry.number("count");
    if (count.scale != 0 || count.units < 1 || count.units > Int128{max_sensors}) {
      entry.fail(fmt::format("\"count\" is {}, but must be a whole number from 1 to the limit of {} sensors",
                             to_string(count), max_sensors));
    }
    sensor.count = static_cast<std::uint32_t>(count.units);
  }
  return sensor;
}

CampusFile::SegmentEntry read_segment(const Entry& entry) {
  return {entry.text("name"), entry.texts("relays"), entry.mbps(), entry.dictionary("tags"),
          entry.entries("sensors", sensor_level, read_sensor)};
}

GatewayEntry read_gateway(const Entry& entry) {
  GatewayEntry gateway{entry.text("name"), "", entry.texts("segments"), entry.texts("options")};
  if (!entry.has("hosts")) {
    gateway.host = entry.text("host");
    return gateway;
  }
  if (entry.has("host")) entry.fail(R"(give "host" or "hosts", and not both)");
  gateway.hosts = entry.texts("hosts");
  if (gateway.hosts.empty()) entry.fail(R"("hosts" must list at least one)");
  return gateway;
}

[[noreturn]] void refuse_size(std::string_view what) {
  throw UserError(fmt::format("{} is larger than the limit of {} MiB", what, max_campus_file_bytes >> 20));
}

CampusFile read_whole(std::string_view json, const OnUnknownField& on_unknown) {
  const JsonValue root = parse_json(json);
  const Entry campus(root, campus_level, on_unknown);
  CampusFile file;
  file.name = campus.has("name") ? campus.text("name") : "campus";
  file.grace = campus.duration("grace_s", 6);
  file.outage = campus.duration("outage_s", 6);
  file.round_period = campus.duration("round_ms", 3);
  file.retention = campus.duration("retention_s", 6);
  file.minute_retention = campus.duration("minute_retention_s", 6);
  file.hour_retention = campus.duration("hour_retention_s", 6);
  if (campus.has("backup_folder")) file.backup_folder = campus.text("backup_folder");
  file.origin = campus.time("origin");
  file.metrics = campus.entries("metrics", metric_level, read_metric);
  if (campus.has("group_by")) file.group_by = campus.texts("group_by");
  file.collector = campus.text("collector");
  file.relays = campus.texts("relays");
  file.links = campus.entries("links", link_level, read_link);
  file.segments = campus.entries("segments", segment_level, read_segment);
  file.addresses = campus.dictionary("addresses");
  if (campus.has("gateways")) file.gateways = campus.entries("gateways", gateway_level, read_gateway);
  return file;
}

// On several threads, and with no tree of the whole file. Nothing if the file needs any message, since a
// piece does not know its place.
std::optional<CampusFile> read_in_pieces(std::string_view json) try {
  constexpr std::size_t bytes_per_thread = 1 << 20;
  const SegmentTexts texts = cut_out_segments(json);
  if (texts.segments.empty() || texts.most_values > max_json_values ||
      json.find('\0') != std::string_view::npos)
    return std::nullopt;
  CampusFile file = read_whole(texts.rest, refuse_unknown_field);
  file.segments.resize(texts.segments.size());
  const OnUnknownField refuse = refuse_unknown_field;
  const auto read = [&](const std::string_view& text) {
    file.segments[&text - texts.segments.data()] =
        read_segment(Entry(parse_json(text), segment_level, refuse));
  };
  for_each_in_parallel(texts.segments, read, std::min(file_threads(), 1 + json.size() / bytes_per_thread));
  return file;
} catch (const UserError&) {
  return std::nullopt;
}

}  // namespace

void refuse_unknown_field(std::string_view /*field*/, const std::string& message) {
  throw UserError(message);
}

CampusFile read_campus_file(std::string_view json, const OnUnknownField& on_unknown) {
  if (json.size() > max_campus_file_bytes) refuse_size("the campus file");
  if (json.substr(0, 16).find('\0') != std::string_view::npos) {
    throw UserError("this is not UTF-8 text, but perhaps UTF-16; save it as UTF-8");
  }
  if (std::optional<CampusFile> file = read_in_pieces(json)) return std::move(*file);
  return read_whole(json, on_unknown);
}

Campus parse_campus(std::string_view json) { return build_campus(read_campus_file(json)); }

std::string read_campus_text(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  std::string text;
  std::vector<char> block(std::size_t{1} << 16);
  while (in.read(block.data(), std::ssize(block)) || in.gcount() > 0) {
    text.append(block.data(), in.gcount());
    if (text.size() > max_campus_file_bytes) refuse_size(file.string());
  }
  if (!in.eof()) throw UserError(fmt::format("cannot read {}: {}", file.string(), std::strerror(errno)));
  return text;
}

Campus load_campus(const std::filesystem::path& file) { return load_campus(file, read_campus_text(file)); }

Campus load_campus(const std::filesystem::path& file, std::string_view text,
                   const OnUnknownField& on_unknown) {
  try {
    return build_campus(read_campus_file(text, on_unknown));
  } catch (const UserError& error) {
    throw UserError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace grove
