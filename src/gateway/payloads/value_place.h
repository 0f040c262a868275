#pragma once

#include <string>
#include <vector>

#include "gateway/payloads/message.h"

namespace grove::gateway {

// A status with no value does not always show whose it is. The place of the sensor's last value settles that:
// a line's measurement, or a list's element.
struct ValuePlace {
  static ValuePlace of(const Message::Field& field, const Message& message);
  // The label tells its element from others, so it is no id of the message.
  void trust_label();

  std::string text;   // It is stored. Empty for any other place.
  std::string label;  // Its element's name, if that does not name the value.
};

// Whether `name` is the whole of a name with dots, or some of its parts in a row. "1" is no part of "floor1".
bool is_part_of(std::string_view name, std::string_view dotted);

std::string place_of_line(std::string_view measurement);
std::string place_of_element(std::string_view name);

// Which held values a status is about, by their places.
struct StatusReach {
  // From the widest to the narrowest.
  enum class Kind : std::uint8_t {
    all,
    unless_named,  // It is in an element with an unknown name, so not about values of other elements.
    if_labelled,   // It is a quality there, so only about values of that element, or with any label.
    none,
  };

  // Of any status in the message.
  static StatusReach of(const Message& message, Kind kind, std::vector<std::string> elements);
  bool covers(std::string_view place) const;

  Kind kind = Kind::all;
  std::string line;                   // The place of its line, if that is about a part such as a pump.
  std::vector<std::string> elements;  // The places of the elements that it is in.
};

}  // namespace grove::gateway
