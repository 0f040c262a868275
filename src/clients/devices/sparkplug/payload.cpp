#include "clients/devices/sparkplug/payload.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <memory>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <ranges>

#include "base/errors.h"
#include "model/readings/vocabulary.h"

namespace grove::sparkplug {
namespace {

using protozero::pbf_reader;
using protozero::pbf_wire_type;

constexpr int max_template_depth = 16;
constexpr std::size_t max_metrics = 100'000;

// The numbers of the specification's fields and data types.
namespace payload_field {
constexpr std::uint32_t timestamp = 1, metrics = 2, sequence = 3, uuid = 4, body = 5;
}
namespace metric_field {
constexpr std::uint32_t name = 1, alias = 2, timestamp = 3, data_type = 4, is_historical = 5, is_null = 7,
                        properties = 9, first_scalar = 10, boolean = 14, template_value = 18;
}
namespace property_field {
constexpr std::uint32_t keys = 1, values = 2, data_type = 1, first_scalar = 3, property_set = 9;
}
namespace template_field {
constexpr std::uint32_t metrics = 2, parameters = 3, name = 4, is_definition = 5;
}
namespace parameter_field {
constexpr std::uint32_t name = 1, text = 8;
}
namespace type {
constexpr std::uint32_t int8 = 1, int64 = 4, boolean = 11;
}

// Matching the wire type too makes a field of the wrong type an unknown one.
constexpr std::uint32_t number(std::uint32_t field) {
  return protozero::tag_and_type(field, pbf_wire_type::varint);
}
constexpr std::uint32_t bytes(std::uint32_t field) {
  return protozero::tag_and_type(field, pbf_wire_type::length_delimited);
}

// Metrics and properties both number theirs int, long, float, double, boolean, string. Skips any other field.
void read_scalar(pbf_reader& in, std::uint32_t first, Scalar& value) {
  const std::uint32_t field = in.tag_and_type();
  if (field == number(first) || field == number(first + 1) || field == number(first + 4)) {
    value = in.get_uint64();
  } else if (field == protozero::tag_and_type(first + 2, pbf_wire_type::fixed32)) {
    value = in.get_float();
  } else if (field == protozero::tag_and_type(first + 3, pbf_wire_type::fixed64)) {
    value = in.get_double();
  } else if (field == bytes(first + 5)) {
    value = in.get_string();
  } else {
    in.skip();
  }
}

std::string read_property(pbf_reader in) {
  Scalar value;
  std::uint32_t data_type = 0;
  while (in.next()) {
    if (in.tag_and_type() == number(property_field::data_type)) {
      data_type = in.get_uint32();
    } else {
      read_scalar(in, property_field::first_scalar, value);
    }
  }
  return to_text(value, data_type);
}

bool is_unit_key(std::string_view key) {
  const Meaning meaning = read_key(key);
  return meaning.role == Role::unit && meaning.subject.empty();
}

// Calls visit(key, value).
void for_each_property(const pbf_reader& set, const auto& visit) {
  pbf_reader values = set;
  for (pbf_reader keys = set; keys.next(property_field::keys, pbf_wire_type::length_delimited);) {
    require_format(values.next(property_field::values, pbf_wire_type::length_delimited),
                   "a property has no value");
    visit(keys.get_string(), values.get_message());
  }
}

// Gateways from OPC UA keep its EUInformation, whose display name is the unit.
std::string read_unit(const pbf_reader& property) {
  pbf_reader nested = property;
  if (!nested.next(property_field::property_set, pbf_wire_type::length_delimited))
    return read_property(property);
  std::string unit = "(a set of properties)";
  for_each_property(nested.get_message(), [&](const std::string& key, const pbf_reader& value) {
    if (absl::EqualsIgnoreCase(key, "displayName")) unit = read_property(value);
  });
  return unit;
}

void read_properties(const pbf_reader& set, Metric& metric) {
  for_each_property(set, [&](const std::string& key, const pbf_reader& value) {
    if (is_unit_key(key) && metric.unit.empty()) metric.unit = read_unit(value);
    if (absl::EqualsIgnoreCase(key, "quality")) metric.quality = read_property(value);
  });
}

void read_parameter(const pbf_reader& parameter, Metric& metric) {
  pbf_reader name = parameter;
  pbf_reader text = parameter;
  if (name.next(parameter_field::name, pbf_wire_type::length_delimited) && is_unit_key(name.get_string()) &&
      text.next(parameter_field::text, pbf_wire_type::length_delimited)) {
    metric.unit = text.get_string();
  }
}

class MetricReader {
 public:
  Metric read(pbf_reader in, int depth = 0) {
    require_format(++count_ <= max_metrics, "it has more than 100,000 metrics");
    Metric metric;
    bool is_null = false;
    while (in.next()) {
      switch (in.tag_and_type()) {
        case bytes(metric_field::name):
          metric.name = in.get_string();
          break;
        case number(metric_field::alias):
          metric.alias = in.get_uint64();
          break;
        case number(metric_field::timestamp):
          metric.unix_ms = in.get_uint64();
          break;
        case number(metric_field::data_type):
          metric.data_type = in.get_uint32();
          break;
        case number(metric_field::is_historical):
          metric.is_historical = in.get_uint64() != 0;
          break;
        case number(metric_field::is_null):
          is_null = in.get_uint64() != 0;
          break;
        case bytes(metric_field::properties):
          read_properties(in.get_message(), metric);
          break;
        case bytes(metric_field::template_value):
          read_template(in.get_message(), depth + 1, metric);
          break;
        default:
          read_scalar(in, metric_field::first_scalar, metric.value);
      }
    }
    if (is_null) metric.value = {};
    return metric;
  }

 private:
  void read_template(pbf_reader in, int depth, Metric& metric) {
    require_format(depth <= max_template_depth, "its templates are nested more than 16 deep");
    metric.is_template = true;
    while (in.next()) {
      if (in.tag_and_type() == bytes(template_field::metrics)) {
        metric.members.push_back(read(in.get_message(), depth));
      } else if (in.tag_and_type() == number(template_field::is_definition)) {
        metric.is_definition = in.get_uint64() != 0;
      } else if (in.tag_and_type() == bytes(template_field::name)) {
        metric.template_name = in.get_string();
      } else if (in.tag_and_type() == bytes(template_field::parameters)) {
        read_parameter(in.get_message(), metric);
      } else {
        in.skip();
      }
    }
  }

  std::size_t count_ = 0;
};

std::string inflated(std::string body) {
  const auto text = std::make_unique_for_overwrite<char[]>(max_inflated_bytes);
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = body.starts_with("\x1f\x8b") ? ISAL_GZIP : ISAL_ZLIB;
  state->next_in = reinterpret_cast<std::uint8_t*>(body.data());
  state->avail_in = static_cast<std::uint32_t>(body.size());
  state->next_out = reinterpret_cast<std::uint8_t*>(text.get());
  state->avail_out = max_inflated_bytes;
  require_format(isal_inflate(state.get()) == ISAL_DECOMP_OK && state->block_state == ISAL_BLOCK_FINISH,
                 "its compressed body is damaged, or inflates to more than 8 MiB");
  return {text.get(), state->total_out};
}

// Sets `compressed` if the payload only wraps another.
Payload read_fields(std::string_view from, std::optional<std::string>& compressed) {
  Payload payload;
  MetricReader metrics;
  std::string body;
  bool is_compressed = false;
  for (pbf_reader in(from.data(), from.size()); in.next();) {
    switch (in.tag_and_type()) {
      case number(payload_field::timestamp):
        payload.unix_ms = in.get_uint64();
        break;
      case bytes(payload_field::metrics):
        payload.metrics.push_back(metrics.read(in.get_message()));
        break;
      case number(payload_field::sequence):
        payload.sequence = in.get_uint64();
        break;
      case bytes(payload_field::uuid):
        is_compressed = in.get_string() == "SPBV1.0_COMPRESSED";
        break;
      case bytes(payload_field::body):
        body = in.get_string();
        break;
      default:
        in.skip();
    }
  }
  if (is_compressed) compressed = std::move(body);
  return payload;
}

}  // namespace

std::optional<Topic> read_topic(std::string_view topic) {
  std::vector<std::string_view> levels;
  for (const auto level : std::views::split(topic, '/')) levels.emplace_back(level.begin(), level.end());
  if (levels.size() == 3 && levels[1] == "STATE") return std::nullopt;
  constexpr auto cause = "its topic is not spBv1.0/GROUP/TYPE/NODE, with /DEVICE for a device's types";
  require_format(levels.size() >= 4 && std::ranges::none_of(levels, &std::string_view::empty), cause);
  const std::string_view kind = levels[2].substr(1);
  if (kind == "CMD") return std::nullopt;
  const bool is_of_device = levels[2].front() == 'D';
  require_format((is_of_device || levels[2].front() == 'N') && levels.size() == (is_of_device ? 5 : 4),
                 cause);
  require_format(kind == "BIRTH" || kind == "DATA" || kind == "DEATH", cause);
  using enum Topic::Kind;
  return Topic{kind == "DATA" ? data : (kind == "BIRTH" ? birth : death),
               fmt::format("{}/{}", levels[1], levels[3]), std::string(is_of_device ? levels[4] : "")};
}

Payload read_payload(std::string_view bytes) try {
  std::optional<std::string> compressed;
  Payload payload = read_fields(bytes, compressed);
  if (!compressed) return payload;
  const std::string inner = inflated(std::move(*compressed));
  compressed.reset();
  payload = read_fields(inner, compressed);
  require_format(!compressed, "it is compressed twice");
  return payload;
} catch (const protozero::exception& error) {
  throw MalformedInput(fmt::format("it is no Sparkplug B payload ({})", error.what()));
}

std::string to_text(const Scalar& value, std::uint32_t data_type) {
  if (const auto* const bits = std::get_if<std::uint64_t>(&value)) {
    if (data_type == type::boolean) return *bits != 0 ? "true" : "false";
    if (data_type < type::int8 || data_type > type::int64) return fmt::to_string(*bits);
    const unsigned unused_bits = 64 - (8U << (data_type - type::int8));
    return fmt::to_string(static_cast<std::int64_t>(*bits << unused_bits) >> unused_bits);
  }
  if (const auto* const single = std::get_if<float>(&value)) return fmt::to_string(*single);
  if (const auto* const precise = std::get_if<double>(&value)) return fmt::to_string(*precise);
  const auto* const text = std::get_if<std::string>(&value);
  return text != nullptr ? *text : "";
}

std::string command_topic(std::string_view node) {
  const std::size_t slash = node.find('/');
  return fmt::format("{}{}/NCMD{}", topic_prefix, node.substr(0, slash), node.substr(slash));
}

std::string rebirth_request(std::uint64_t unix_ms) {
  std::string bytes;
  protozero::pbf_writer payload(bytes);
  payload.add_uint64(payload_field::timestamp, unix_ms);
  protozero::pbf_writer metric(payload, payload_field::metrics);
  metric.add_string(metric_field::name, "Node Control/Rebirth");
  metric.add_uint64(metric_field::timestamp, unix_ms);
  metric.add_uint32(metric_field::data_type, type::boolean);
  metric.add_bool(metric_field::boolean, true);
  metric.commit();
  return bytes;
}

}  // namespace grove::sparkplug
