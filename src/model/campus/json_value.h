#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace grove {

// A JSON value whose numbers keep their text, so that none passes through a double.
struct JsonValue {
  enum class Kind : std::uint8_t { null, boolean, number, string, array, object };

  Kind kind = Kind::null;
  std::string key;   // Its name in the object that holds it.
  std::string text;  // Of a boolean, a number or a string.
  std::vector<JsonValue> items;

  // The member of that name, unless it is missing or null.
  const JsonValue* find(std::string_view name) const;
};

// Allows comments. Throws UserError with the line and the column.
JsonValue parse_json(std::string_view text);
// The same, but each object in a segment's "sensors" goes to `on_sensor` as soon as it is read, which may put
// something smaller in its place.
JsonValue parse_campus_json(std::string_view text, const std::function<void(JsonValue&)>& on_sensor);

// `text` as a JSON string, quotes included.
std::string json_string(std::string_view text);

// Quoted and shortened, for a message.
std::string shown(std::string_view text);

bool is_utf8(std::string_view text);

}  // namespace grove
