#pragma once

#include <cstdint>

namespace grove {

// The exact number units / 10^scale.
struct Decimal {
  __int128 units = 0;
  std::uint32_t scale = 0;
};

}  // namespace grove
