#include "gateway/payloads/filled_message.h"

#include <fmt/format.h>

#include <algorithm>

namespace grove::gateway {

FilledMessage::FilledMessage(Message sent, const Mapping& mapping)
    : message(std::move(sent)), mapping_(mapping) {
  // An element's fields go by its name if it has a `value`, and otherwise by its index.
  std::vector<std::string_view> paths{""};
  std::vector<std::string_view> indexed_paths{""};
  for (std::uint32_t number = 1; number < message.objects.size(); ++number) {
    const auto& [parent, key, own_name, position] = message.objects[number];
    std::string_view path = join(paths[parent], own_name.empty() ? key : own_name);
    if (own_name.empty() && position.count > 0) path = join(path, std::to_string(position.index));
    paths.push_back(path);
    std::string_view indexed = join(indexed_paths[parent], key);
    if (position.count > 0) indexed = join(indexed, std::to_string(position.index));
    indexed_paths.push_back(indexed);
    if (matches(mapping.values, path)) {
      objects_[""] = {number, path};
    } else if (const std::optional<std::string_view> name = mapping.field_name(path)) {
      objects_.emplace(*name, Place{number, path});
    }
  }
  for (std::uint32_t number = 1; number < message.objects.size(); ++number) {
    if (const std::optional<std::string_view> name = mapping.field_name(indexed_paths[number]))
      objects_.emplace(*name, Place{number, indexed_paths[number]});
  }
}

std::string_view FilledMessage::join(std::string_view path, std::string_view key) {
  return texts_.emplace_back(
      fmt::format("{}{}{}", path, path.empty() ? "" : ".", key).substr(0, max_path_bytes));
}

void FilledMessage::add_stand_in(std::string_view name) {
  const auto renamed = std::ranges::find(mapping_.rules, name, &Mapping::Rule::as);
  if (renamed != mapping_.rules.end() && renamed->pattern.find('*') == std::string::npos)
    name = renamed->pattern;
  if (const auto own = objects_.find(name); own != objects_.end())
    return message.fields.push_back({own->second.path, sole_field, "0", own->second.object});
  Place place = objects_.at("");
  std::size_t start = 0;
  // A line has no objects, so the dots are part of its key. Some devices write JSON so too.
  const bool is_flat =
      !message.measurement.empty() || std::ranges::any_of(message.fields, [&](const Message::Field& field) {
        return field.object == place.object && field.key.starts_with(name);
      });
  for (std::size_t dot = 0; !is_flat && (dot = name.find('.', start)) != name.npos; start = dot + 1) {
    const std::string_view key = name.substr(start, dot - start);
    const auto [inner, is_new] = objects_.try_emplace(name.substr(0, dot));
    if (is_new) {
      inner->second = {static_cast<std::uint32_t>(message.objects.size()), join(place.path, key)};
      message.objects.push_back({place.object, key});
    }
    place = inner->second;
  }
  message.fields.push_back({join(place.path, name.substr(start)), name.substr(start), "0", place.object});
}

}  // namespace grove::gateway
