#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

namespace grove::send {

// The value on a line above the header such as "Unit: kW" or "Point_1:,HALL TEMP,,15 minutes", or "".
std::string_view stated_above(std::span<const std::string> lines,
                              std::initializer_list<std::string_view> keys);

// A unit that the lines state for the column with this title: on the line that explains the title, as in
// Siemens's key, or in a remark such as "temperatures in °F".
std::string_view unit_remarked_above(std::span<const std::string> lines, std::string_view title);

}  // namespace grove::send
