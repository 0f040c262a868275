#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <string_view>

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

// Calls a slow pure function once for each of the few short texts that devices keep sending.
template <auto function>
auto recall(std::string_view text) {
  constexpr std::size_t max_texts = 1024;
  constexpr std::size_t max_bytes = 128;
  thread_local absl::flat_hash_map<std::string, decltype(function(text))> seen;
  const auto known = seen.find(absl::string_view(text.data(), text.size()));
  if (known != seen.end()) return known->second;
  if (text.size() > max_bytes) return function(text);
  if (seen.size() == max_texts) seen.clear();
  return seen[std::string(text)] = function(text);
}

}  // namespace grove::gateway
