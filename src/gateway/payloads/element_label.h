#pragma once

#include "gateway/payloads/reading_context.h"

namespace grove::gateway {

// A sensor may be named by a place in a list, which the next message fills with something else. Returns the
// field of the reading's element that shows this, such as "type": "Air Humidity" for a temperature, or null.
const Message::Field* label_of_another_quantity(const ReadingContext& reading);

}  // namespace grove::gateway
