#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>

#include "model/readings/recall.h"

namespace grove::gateway {

inline bool same_but_for_case(std::string_view one, std::string_view other) {
  return std::ranges::equal(one, other, {}, absl::ascii_tolower, absl::ascii_tolower);
}

inline bool starts_like(std::string_view text, std::string_view start) {
  return same_but_for_case(text.substr(0, start.size()), start);
}

inline bool is_among(std::initializer_list<std::string_view> words, std::string_view text) {
  return std::ranges::any_of(words, [&](std::string_view word) { return same_but_for_case(word, text); });
}

}  // namespace grove::gateway
