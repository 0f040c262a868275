#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace grove {

inline bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

// In Unicode's form NFC, so that an accent is the same whether it is composed or separate. It is a key for
// lookups: stored names keep their bytes, which digests cover. Text that is not UTF-8 stays as it is.
std::string normalized(std::string_view name);

// Likewise, and in lower case.
std::string normalized_lower_case(std::string_view name);

}  // namespace grove
