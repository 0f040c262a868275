#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/errors.h"
#include "model/campus/campus_file.h"
#include "model/campus/json_value.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

using Kind = JsonValue::Kind;

// One JSON object of the file. It knows its place, which only a message ever spells out.
class Entry {
 public:
  explicit Entry(const JsonValue& value, const Entry* parent = nullptr, std::string_view list = {},
                 std::size_t index = 0)
      : value_(value), parent_(parent), list_(list), index_(index) {
    if (value.kind != Kind::object) fail("must be an object, in { }");
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw UserError(fmt::format("{}: {}", place(), cause));
  }

  bool has(std::string_view key) const { return value_.find(key) != nullptr; }

  std::string text(std::string_view key) const { return text_of(field(key), key); }

  Decimal number(std::string_view key) const { return number_of(field(key), key); }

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
  auto entries(std::string_view key, Read read) const {
    std::vector<decltype(read(*this))> entries;
    const std::vector<JsonValue>& items = list(key);
    entries.reserve(items.size());
    for (const JsonValue& item : items) entries.push_back(read(Entry(item, this, key, entries.size())));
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
  const Entry* parent_;
  std::string_view list_;
  std::size_t index_;
};

CampusFile::MetricEntry read_metric(const Entry& entry) {
  return {entry.text("name"),
          entry.has("unit") ? entry.text("unit") : "",
          entry.number("min"),
          entry.number("max"),
          entry.number("resolution"),
          entry.has("error_codes") ? entry.numbers("error_codes") : std::vector<Decimal>{}};
}

CampusFile::LinkEntry read_link(const Entry& entry) {
  return {entry.text("a"), entry.text("b"), entry.mbps()};
}

CampusFile::SensorEntry read_sensor(const Entry& entry) {
  CampusFile::SensorEntry sensor{entry.text("name"), entry.text("metric"), {}, entry.dictionary("tags")};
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
          entry.entries("sensors", read_sensor)};
}

[[noreturn]] void refuse_size(std::string_view what) {
  throw UserError(fmt::format("{} is larger than the limit of {} MiB", what, max_campus_file_bytes >> 20));
}

}  // namespace

CampusFile read_campus_file(std::string_view json) {
  if (json.size() > max_campus_file_bytes) refuse_size("the campus file");
  if (json.substr(0, 16).find('\0') != std::string_view::npos) {
    throw UserError("this is not UTF-8 text, but perhaps UTF-16; save it as UTF-8");
  }
  const JsonValue root = parse_json(json);
  const Entry campus(root);
  CampusFile file;
  file.name = campus.has("name") ? campus.text("name") : "campus";
  file.grace = campus.duration("grace_s", 6);
  file.outage = campus.duration("outage_s", 6);
  file.round_period = campus.duration("round_ms", 3);
  file.retention = campus.duration("retention_s", 6);
  file.metrics = campus.entries("metrics", read_metric);
  if (campus.has("group_by")) file.group_by = campus.texts("group_by");
  file.collector = campus.text("collector");
  file.relays = campus.texts("relays");
  file.links = campus.entries("links", read_link);
  file.segments = campus.entries("segments", read_segment);
  file.addresses = campus.dictionary("addresses");
  return file;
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

Campus load_campus(const std::filesystem::path& file) {
  const std::string text = read_campus_text(file);
  try {
    return parse_campus(text);
  } catch (const UserError& error) {
    throw UserError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace grove
