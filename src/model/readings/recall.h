#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

namespace grove {

// Calls a slow pure function once for each of the few short texts that inputs keep repeating.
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

}  // namespace grove
