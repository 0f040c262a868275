#pragma once

#include <functional>
#include <string_view>

#include "gateway/payloads/message.h"

namespace grove::gateway {

// Passes on the message that a JSON object is, or each one of a JSON array, with no device set.
// Returns what is wrong with the text, or null. A value that JSON does not know, such as nan, is passed on as
// it is written, so that it spoils only itself.
const char* read_json_messages(std::string_view json, const std::function<void(Message&)>& take);

}  // namespace grove::gateway
