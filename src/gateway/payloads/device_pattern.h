#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/payloads/message.h"

namespace grove::gateway {

// How a message names its device, such as "{building}-{room}". Braces hold a tag's key, a JSON field's path,
// or `measurement`.
class DevicePattern {
 public:
  // Throws UserError if the braces do not pair up.
  explicit DevicePattern(std::string_view pattern);

  // May view `storage`. Nothing if the message lacks a part.
  std::optional<std::string_view> name(const Message& message, std::string& storage) const;

 private:
  struct Part {
    std::string prefix;
    std::string key;
  };

  std::vector<Part> parts_;
  std::string suffix_;
};

}  // namespace grove::gateway
