#pragma once

#include <vector>

#include "model/moments/absentees.h"

namespace grove {

// A stream of partials spells each cover out once, gives it a slot, and then refers to the slot.
inline constexpr std::size_t cover_slots = 64;

class PartialEncoder {
 public:
  // Returns how many of the bytes are records.
  std::size_t encode(ByteWriter& out, const Partial& partial);
  // Only for a reader that is known to understand them. The log's format has none.
  void use_absentees() { uses_absentees_ = true; }

 private:
  struct Slot {
    CoverRef cover;
    std::uint64_t last_use = 0;
    AbsenteeEncoder absentees;
  };

  std::vector<Slot> slots_;
  std::uint64_t uses_ = 0;
  bool uses_absentees_ = false;
};

// Must see every partial that its encoder wrote, in order.
class PartialDecoder {
 public:
  // Reuses the memory of `partial`.
  void decode(ByteReader& in, Partial& partial);

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  struct Slot {
    CoverRef cover;
    AbsenteeDecoder absentees;
  };

  std::vector<Slot> slots_;
};

}  // namespace grove
