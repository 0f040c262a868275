#pragma once

#include <fmt/format.h>

#include "model/campus/bacnet_point.h"
#include "model/campus/json_value.h"

namespace grove::cli {

inline bacnet::IpAddress bacnet_address(const std::string& text) {
  if (const std::optional<bacnet::IpAddress> address = bacnet::parse_ip_address(text)) return *address;
  throw UserError(fmt::format("{} is not an IPv4 address with an optional :PORT", shown(text)));
}

}  // namespace grove::cli
