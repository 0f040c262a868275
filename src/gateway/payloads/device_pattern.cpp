#include "gateway/payloads/device_pattern.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace grove::gateway {

DevicePattern::DevicePattern(std::string_view pattern) {
  std::string_view rest = pattern;
  for (std::size_t open = 0; (open = rest.find('{')) != std::string_view::npos;) {
    const std::size_t close = rest.find('}', open);
    if (close == std::string_view::npos) {
      throw UserError(fmt::format("the pattern '{}' has a '{{' with no '}}'", pattern));
    }
    parts_.push_back(
        {std::string(rest.substr(0, open)), std::string(rest.substr(open + 1, close - open - 1))});
    rest.remove_prefix(close + 1);
  }
  suffix_ = rest;
}

std::optional<std::string_view> DevicePattern::name(const Message& message, std::string& storage) const {
  storage.clear();
  for (const Part& part : parts_) {
    const auto field = std::ranges::find_if(message.fields, [&](const Message::Field& candidate) {
      return candidate.path == part.key && (candidate.is_tag || message.measurement.empty());
    });
    const bool is_found = field != message.fields.end();
    if (!is_found && (part.key != "measurement" || message.measurement.empty())) return std::nullopt;
    const std::string_view text = is_found ? field->text : message.measurement;
    if (parts_.size() == 1 && part.prefix.empty() && suffix_.empty()) return text;
    storage.append(part.prefix).append(text);
  }
  return storage.append(suffix_);
}

}  // namespace grove::gateway
