#pragma once

#include "model/campus/campus.h"

namespace grove {

// A slice as a small, whole campus, in which an entry's id is its place, and the lasting id of each entry.
struct PackedSlice {
  struct Ids {
    std::vector<std::uint32_t> stored;  // In increasing order.
    std::size_t end = 0;
  };

  Ids series, sensors, segments, nodes;
  Campus campus;
};

PackedSlice packed(const Campus& slice);
Campus unpacked(PackedSlice slice);

// Whether two stored slices differ in more than their versions and the number of ids that other sites have
// taken. A whole campus differs from any.
bool differ_for_their_site(std::string_view one, std::string_view other);

}  // namespace grove
