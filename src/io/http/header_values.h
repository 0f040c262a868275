#pragma once

#include <string_view>

namespace grove {

// As HTTP compares schemes and media types.
bool starts_in_any_case(std::string_view text, std::string_view prefix);

// What follows `scheme` in the value of an Authorization header. It is empty under another scheme.
std::string_view credentials_in(std::string_view authorization, std::string_view scheme);

}  // namespace grove
