#include "gateway/mqtt/mqtt_message.h"

#include <algorithm>
#include <set>

#include "clients/devices/mqtt/topics.h"
#include "gateway/payloads/element_origins.h"
#include "gateway/payloads/json_message.h"
#include "io/tabular/cell_text.h"

namespace grove::gateway {
namespace {

constexpr std::string_view blanks = " \t\r\n";

std::string_view trim(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

std::string letters_of(std::string_view payload) {
  std::string letters = folded(payload);
  std::erase_if(letters, [](char letter) { return !absl::ascii_isalpha(letter); });
  return letters;
}

void refuse_guess(std::string_view device, Batch& batch) {
  batch.add_malformed(
      device,
      "no mapping has its topic, and the first one passes over a sensor's value; give the topic a mapping");
}

bool passes_over_a_sensor(const Message& message, const Mapping& mapping, const SensorTable& table) {
  const SensorTable::Name* const device = table.find_name(message.device);
  std::string storage;
  return std::ranges::any_of(message.fields, [&](const Message::Field& field) {
    return (!mapping.field_name(field.path) || matches(mapping.ignore, field.path)) &&
           table.match(device, message.device, field.path, storage);
  });
}

void add_message(const Message& message, const Mapping& mapping, Batch& batch) {
  batch.add(message, mapping);
  if (mapping.is_guess && passes_over_a_sensor(message, mapping, batch.table()))
    refuse_guess(message.device, batch);
}

// The device that a topic of availability tells of, or nothing for another topic.
std::optional<std::string_view> subject_of(std::string_view topic, std::string_view device) {
  const std::string_view level = topic.substr(topic.rfind('/') + 1);
  if (level != "availability" && level != "LWT" && level != "status") return std::nullopt;
  if (device.size() > level.size() && device.ends_with(level)) device.remove_suffix(level.size() + 1);
  return device;
}

bool says_offline(const Message& message, const Mapping& mapping) {
  return std::ranges::any_of(message.fields, [&](const Message::Field& field) {
    if (matches(mapping.ignore, field.path)) return false;
    if (is_among({"state", "status"}, field.path)) return letters_of(field.text) == "offline";
    return is_among({"online", "available", "connected"}, field.path) && field.text == "false";
  });
}

// An element that is offline speaks for itself, unless it is the device or its state.
StatusReach reach_of_offline(const Message& message, const SensorTable& table) {
  const std::string_view name = message.objects[0].name;
  std::string storage;
  if (name.empty() ||
      (is_part_of(name, message.device) && !table.match(nullptr, message.device, name, storage)) ||
      std::ranges::count(message.fields, name, &Message::Field::path) > 0)
    return {};
  return {StatusReach::Kind::unless_named, "", {place_of_element(name)}};
}

void parse_json_payload(std::string_view topic, std::string_view device, std::string_view payload,
                        const Mapping& mapping, Batch& batch) {
  std::string storage;
  std::set<std::string> element_names;
  ElementOrigins origins;
  const auto add = [&](Message& message) {
    if (!message.objects[0].name.empty() && element_names.size() < 2)
      element_names.emplace(message.objects[0].name);
    message.device = mapping.device ? mapping.device->name(message, storage).value_or(device) : device;
    const std::size_t earlier_offers = batch.offers.size();
    const std::size_t earlier_ends = batch.hold_ends.size();
    add_message(message, mapping, batch);
    const std::size_t own_ends = batch.hold_ends.size();
    // Beside a sensor's value, such a word is only about that value.
    if (batch.offers.size() == earlier_offers && batch.hold_ends.size() == earlier_ends &&
        says_offline(message, mapping)) {
      const std::optional<std::string_view> subject = subject_of(topic, message.device);
      batch.end_holds_by_message(subject.value_or(message.device), mapping);
      for (Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(earlier_ends))
        end.reach = subject ? StatusReach() : reach_of_offline(message, batch.table());
    } else {
      batch.end_holds_by_status(message, mapping);
    }
    if (payload.starts_with('[')) origins.note(message, batch, earlier_offers, own_ends);
  };
  const std::size_t first_offer = batch.offers.size();
  const std::size_t first_end = batch.hold_ends.size();
  const char* const cause = read_json_messages(payload, std::cref(add));
  origins.spare_others_values(batch);
  if (element_names.size() > 1) batch.trust_labels(first_offer);
  if (payload.starts_with('[')) batch.order_hold_ends_by_time(first_offer, first_end);
  if (cause != nullptr) refuse_unreadable(device, cause, batch);
}

// A time starts with a digit and a unit does not, and each may have blanks in it.
void parse_plain_payload(std::string_view device, std::string_view payload, const Mapping& mapping,
                         Batch& batch) {
  std::size_t end = 1;
  while (end < payload.size() &&
         !(absl::ascii_isdigit(payload[end]) && absl::ascii_isspace(payload[end - 1])))
    ++end;
  const std::string_view value = trim(trim(payload.substr(0, end), blanks), "\"");
  thread_local Message message;
  message.device = device;
  message.fields.assign(1, {sole_field, sole_field, value});
  message.time =
      end < payload.size() ? time_of_text(payload.substr(end), mapping.zone, batch.arrival()) : DeviceTime{};
  add_message(message, mapping, batch);
}

}  // namespace

std::string device_of_topic(std::string_view filter, std::string_view topic) {
  std::string device;
  for (std::string_view levels = topic; !levels.empty();) {
    const std::string_view level = mqtt::take_level(levels);
    if (filter != "#" && mqtt::take_level(filter) != "+") continue;
    if (!device.empty()) device += '.';
    device += level;
  }
  return device.empty() ? std::string(topic) : device;
}

std::string_view trim_payload(std::string_view payload) {
  if (payload.starts_with("\xEF\xBB\xBF")) payload.remove_prefix(3);
  // Firmware often sends the end of its C string too.
  return trim(payload.substr(0, payload.find_last_not_of('\0') + 1), blanks);
}

bool is_sign_of_life(std::string_view payload) {
  return is_among({"online", "stateonline", "true"}, letters_of(payload));
}

bool take_availability(std::string_view topic, std::string_view device, std::string_view payload,
                       Batch& batch) {
  const std::optional<std::string_view> subject = subject_of(topic, device);
  if (!subject) return false;
  device = *subject;
  const std::string state = letters_of(payload);
  if (state == "offline" || state == "stateoffline") return batch.end_holds_of(device, batch.arrival());
  return (state == "online" || state == "stateonline") && !batch.table().held_sensors_of(device).empty();
}

void pass_over_topic(std::string_view topic, std::string_view device, Batch& batch) {
  if (batch.mappings().for_topic(topic).is_guess && batch.table().find_name(device) != nullptr)
    refuse_guess(device, batch);
}

void refuse_unreadable(std::string_view device, std::string_view cause, Batch& batch) {
  batch.add_malformed(device, cause);
  batch.end_holds_of(device, batch.arrival());
}

void parse_payload(std::string_view topic, std::string_view device, std::string_view payload, Batch& batch) {
  if (payload.size() > max_payload_bytes) return refuse_unreadable(device, "it is larger than 64 KiB", batch);
  payload = trim_payload(payload);
  if (take_availability(topic, device, payload, batch)) return;
  const Mapping& mapping = batch.mappings().for_topic(topic);
  if (payload.starts_with('{') || payload.starts_with('['))
    return parse_json_payload(topic, device, payload, mapping, batch);
  // Niagara puts a status such as {ok} after the value.
  const std::string_view status = split_off_status(payload).status;
  if (payload.find('{') != std::string_view::npos &&
      (status.empty() || status.find('"') != std::string_view::npos))
    return refuse_unreadable(device, "other text comes before its JSON", batch);
  parse_plain_payload(device, payload, mapping, batch);
}

}  // namespace grove::gateway
