#include "clients/gateway/mqtt_message.h"

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "io/tabular/time_parser.h"
#include "model/campus/json_value.h"

namespace grove::gateway {
namespace {

constexpr std::string_view blanks = " \t\r\n";
constexpr std::array<std::string_view, 3> time_keys = {"timestamp", "time", "ts"};
constexpr std::string_view bad_time = "its time is neither a Unix time nor an RFC 3339 date and time";

std::string_view trim(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

std::optional<Micros> parse_device_time(std::string_view text) {
  // Only Unix times and dates that start with the year: one device must not teach the parser another's order.
  if (text.substr(0, 4).find_first_not_of("0123456789") != std::string_view::npos) return std::nullopt;
  thread_local TimeParser parser("localtime", std::nullopt);
  const std::optional<TimeParser::Time> time = parser.parse(text);
  return time && time->flaw == TimeParser::Time::Flaw::none ? std::optional(time->unix_time) : std::nullopt;
}

std::string_view take_level(std::string_view& levels) {
  const std::string_view level = levels.substr(0, levels.find('/'));
  levels.remove_prefix(std::min(level.size() + 1, levels.size()));
  return level;
}

void add_fields(const JsonValue& object, const std::string& prefix, Sample sample, SampleSink& sink) {
  for (const JsonValue& member : object.items) {
    if (prefix.empty() && std::ranges::count(time_keys, member.key) > 0) continue;
    const std::string field = prefix + member.key;
    if (member.kind == JsonValue::Kind::object) {
      add_fields(member, field + '.', sample, sink);
    } else {
      sink.add({sample.device, field, member.text, sample.unix_time});
    }
  }
}

void parse_object(std::string_view device, std::string_view payload, SampleSink& sink) {
  JsonValue object;
  try {
    object = parse_json(payload);
  } catch (const UserError&) {
    return sink.add_malformed(device, "it is not valid JSON");
  }
  Sample sample{.device = device};
  for (const std::string_view key : time_keys) {
    const JsonValue* time = object.find(key);
    if (time == nullptr) continue;
    sample.unix_time = parse_device_time(time->text);
    if (!sample.unix_time) return sink.add_malformed(device, bad_time);
    break;
  }
  if (object.items.size() <= (sample.unix_time ? 1 : 0)) return sink.add_malformed(device, "it has no value");
  add_fields(object, "", sample, sink);
}

}  // namespace

std::string device_of_topic(std::string_view filter, std::string_view topic) {
  std::string device;
  for (std::string_view levels = topic; !levels.empty();) {
    const std::string_view level = take_level(levels);
    if (filter != "#" && take_level(filter) != "+") continue;
    if (!device.empty()) device += '.';
    device += level;
  }
  return device.empty() ? std::string(topic) : device;
}

void parse_payload(std::string_view device, std::string_view payload, SampleSink& sink) {
  if (payload.size() > max_payload_bytes) return sink.add_malformed(device, "it is larger than 64 KiB");
  payload = trim(payload, blanks);
  if (payload.starts_with('{')) return parse_object(device, payload, sink);

  const std::string_view value = payload.substr(0, payload.find_first_of(blanks));
  const std::string_view time_text = trim(payload.substr(value.size()), blanks);
  const std::optional<Micros> time = time_text.empty() ? std::nullopt : parse_device_time(time_text);
  if (!time_text.empty() && !time) return sink.add_malformed(device, bad_time);
  sink.add({device, sole_field, trim(value, "\""), time});
}

}  // namespace grove::gateway
