#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "gateway/payloads/device_time.h"

namespace grove::gateway {

// The field of a device that has only one.
inline constexpr std::string_view sole_field = "value";

inline constexpr std::size_t max_path_bytes = 1024;

// What a device said at once: one line, or one payload. It views its parser's memory.
struct Message {
  // Of an element of a JSON array.
  struct Position {
    std::uint16_t index = 0;
    std::uint16_t count = 0;  // 0 if it is in no array.
  };

  struct Field {
    std::string_view path;  // The keys from the top, joined by dots.
    std::string_view key;   // The last of them. An element of an array has the array's.
    std::string_view text;  // Empty for null.
    std::uint32_t object = 0;
    bool is_tag = false;  // It may describe readings, and is none itself.
    Position position;
  };

  // A JSON object within the message. Number 0 is the message itself.
  struct Object {
    std::uint32_t parent = 0;  // Below its own number.
    std::string_view key;
    std::string_view name;  // What an element of an array calls itself.
    Position position;
  };

  std::string_view device;
  std::string_view measurement;  // Of a line.
  DeviceTime time;               // Of a line, as opposed to a time in a field.
  std::vector<Field> fields;
  std::vector<Object> objects{1};
};

}  // namespace grove::gateway
