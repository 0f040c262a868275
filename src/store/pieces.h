#pragma once

#include "store/cells.h"

namespace grove::store {

// Slots of one level that go to one row of a table, or each to a row of its own from that one on.
struct Piece {
  SlotRange slots;
  std::size_t row = 0;
  bool has_row_per_slot = false;

  std::size_t row_of(Slot slot) const { return has_row_per_slot ? row + (slot - slots.first) : row; }
};
using Pieces = std::span<const Piece>;  // In order, and apart.

inline Pieces ending_after(Pieces pieces, Slot slot) {
  if (pieces.empty() || pieces.front().slots.end > slot) return pieces;
  return {std::ranges::upper_bound(pieces, slot, {}, [](const Piece& piece) { return piece.slots.end; }),
          pieces.end()};
}

// Single slots that follow each other, as their rows do, become one piece.
inline void append_piece(std::vector<Piece>& pieces, Piece piece) {
  piece.has_row_per_slot |= piece.slots.size() == 1;
  if (!pieces.empty() && pieces.back().has_row_per_slot && piece.has_row_per_slot &&
      pieces.back().slots.end == piece.slots.first && pieces.back().row_of(piece.slots.first) == piece.row) {
    pieces.back().slots.end = piece.slots.end;
  } else {
    pieces.push_back(piece);
  }
}

}  // namespace grove::store
