#pragma once

#include <cstdint>

namespace grove {

// Added to the steps of a value that is in range, and is an error code. A run before an edit may have saved
// it.
inline constexpr std::uint64_t coded = std::uint64_t{1} << 62;

inline bool is_coded(std::uint64_t steps) { return steps / coded == 1; }

}  // namespace grove
