#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <unordered_map>

namespace grove {

inline bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

// In Unicode's form NFC, so that an accent is the same whether it is composed or separate. It is a key for
// lookups: stored names keep their bytes, which digests cover. Text that is not UTF-8 stays as it is.
std::string normalized(std::string_view name);

// Likewise, and in lower case.
std::string normalized_lower_case(std::string_view name);

// Likewise, and with underscores for spaces: names that people take for the same are equal after this.
std::string folded(std::string_view name);

// Gives each text, or each tag's name and value, the Unicode form in which it was first seen.
class UnicodeForms {
 public:
  std::string first(const std::string& text);
  std::map<std::string, std::string> first(const std::map<std::string, std::string>& tags);

 private:
  std::unordered_map<std::string, std::string> by_normalized_;
};

}  // namespace grove
