#include "gateway/payloads/unused_fields.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "model/campus/decimal.h"
#include "model/campus/json_value.h"
#include "model/readings/quality.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_names = 1000;

// The setting that fits what the field holds, or "" if it looks like a reading or a label.
std::string describing_setting(const Message::Field& field, Micros now) {
  const std::string path = json_string(field.path);
  const std::string_view text = field.text.substr(0, max_key_bytes);
  const Role role = read_key(field.key).role;
  if ((role != Role::none && role <= Role::date) ||
      (text.size() >= 10 && time_of_text(text, "UTC", now).unix_time))
    return fmt::format(R"("time": {})", path);
  if (role == Role::unit || find_unit(text) != nullptr) return fmt::format(R"("unit": {})", path);
  const bool is_word = !text.empty() && !NumberText::scan(text);
  if (is_status(role) || (is_word && (!field.is_tag || quality_of(text) != Quality::unclear)))
    return fmt::format(R"("quality": {}, "good": [...])", path);
  return "";
}

}  // namespace

bool UnusedFields::is_new(Names& names, std::string_view name) {
  name = name.substr(0, max_key_bytes);
  const absl::string_view key(name.data(), name.size());
  if (const std::shared_lock lock(mutex_); names.size() > max_names || names.contains(key)) return false;
  const std::scoped_lock lock(mutex_);
  if (names.size() > max_names || !names.emplace(key).second) return false;
  if (names.size() <= max_names) return true;
  spdlog::warn("further unused names are not logged; each is in a verdict refused:unknown_sensor");
  return false;
}

void UnusedFields::note_field(const Message& message, const Message::Field& field,
                              std::string_view sensor_name, Micros now) {
  if (field.path.size() > max_path_bytes || !is_new(fields_, field.path)) return;
  const std::string setting = describing_setting(field, now);
  if (setting.empty() && field.is_tag) return;
  const std::string path = json_string(field.path);
  const std::string remedy =
      setting.empty()
          ? fmt::format(
                R"(add the sensor {} to the campus, or use a mapping with "fields": {{{}: {{"as": NAME}}}})",
                shown(sensor_name), path)
          : fmt::format("if it describes the readings, use a mapping with {}", setting);
  spdlog::warn(R"(the {} {} of {} is not used, and is {}: {}; "ignore": {} passes over it)",
               field.is_tag ? "tag" : "field", shown(field.path), shown(message.device), shown(field.text),
               remedy, path);
}

void UnusedFields::note_sensor(std::string_view name) {
  if (!is_new(sensors_, name)) return;
  spdlog::warn(
      "{} is no sensor of this gateway: add it to the campus, or give a sensor that name in --aliases",
      shown(name));
}

}  // namespace grove::gateway
