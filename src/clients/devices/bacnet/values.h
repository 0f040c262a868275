#pragma once

#include "clients/devices/bacnet/messages.h"

namespace grove::bacnet {

struct Value {
  // The number, or why there is no good one. A float is the shortest decimal that stands for it.
  std::string text;
  bool is_good = false;
  bool is_mute = false;  // The device answers, but not for this object.
  std::string unit;      // Empty if the object has none.
  Micros asked_at = 0;
};

// Appends what must be read to know an object's value, its unit, and whether it is good.
void add_properties_of(ObjectId object, std::vector<Property>& properties);

// From the answers for those.
Value value_of(std::span<const PropertyValue> answers);

}  // namespace grove::bacnet
