#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

namespace grove::send {

// The value on a line above the header such as "Unit: kW" or "Point_1:,HALL TEMP,,15 minutes", or "".
std::string_view stated_above(std::span<const std::string> lines,
                              std::initializer_list<std::string_view> keys);

}  // namespace grove::send
