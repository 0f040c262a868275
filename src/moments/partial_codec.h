#pragma once

#include <vector>

#include "moments/partial.h"

namespace grove {

// A stream of partials spells each cover out once, gives it a slot, and then refers to the slot.
inline constexpr std::size_t cover_slots = 64;

class PartialEncoder {
 public:
  void encode(ByteWriter& out, const Partial& partial);

 private:
  struct Slot {
    CoverRef cover;
    std::uint64_t last_use = 0;
  };

  std::vector<Slot> slots_;
  std::uint64_t uses_ = 0;
};

// Must see every partial that its encoder wrote, in order.
class PartialDecoder {
 public:
  // Reuses the memory of `partial`.
  void decode(ByteReader& in, Partial& partial);

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  std::vector<CoverRef> slots_;
};

}  // namespace grove
