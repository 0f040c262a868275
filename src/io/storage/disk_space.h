#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>

namespace grove::storage {

// What a replica may still write. A reserve is kept free for entries in flight, new leaders' first entries,
// checkpoints and the results index.
inline std::uintmax_t room_left(const std::filesystem::path& data_dir) {
  constexpr std::uintmax_t max_reserve_bytes = std::uintmax_t{256} << 20;
  constexpr std::uintmax_t reserves_per_disk = 8;
  const std::filesystem::space_info space = std::filesystem::space(data_dir);
  return space.available - std::min({space.available, max_reserve_bytes, space.capacity / reserves_per_disk});
}

}  // namespace grove::storage
