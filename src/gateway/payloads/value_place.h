#pragma once

#include <string>

#include "gateway/payloads/message.h"

namespace grove::gateway {

// A status with no value does not always show whose it is. The place of the sensor's last value settles that:
// a line's measurement, or the kind of a list's element. It is empty for any other. Places are stored.
std::string place_of(const Message::Field& field, const Message& message);

// Which held values a status is about, by their places.
struct StatusReach {
  // From the widest to the narrowest.
  enum class Kind : std::uint8_t {
    all,
    unless_named,  // It is in an element with an unknown name, so not about values whose elements name them.
    if_labelled,   // It is a quality there, so only about values whose elements have labels.
    none,
  };

  // Of any status in the message.
  static StatusReach of(const Message& message, Kind kind);
  bool covers(std::string_view place) const;

  Kind kind = Kind::all;
  std::string line;  // The place of its line, if that is about a part such as a pump.
};

}  // namespace grove::gateway
