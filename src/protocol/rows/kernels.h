#pragma once

#include <array>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "protocol/rows/cells.h"

namespace grove {

// What both ends of a connection have learned of some columns. docs/dev/protocol.md defines how.
struct alignas(64) ColumnModels {
  using Lanes = std::array<std::uint16_t, vector_cells>;

  Lanes last{};
  Lanes level{};
  Lanes last_error{};
  Lanes level_error{};
  Lanes plain_bits{};
};

// Some rows of one source. Arrays that go with it have an item for each cell, row after row.
struct Block {
  ColumnModels* models = nullptr;
  std::size_t columns = 0;
  std::size_t rows = 0;

  std::size_t cells() const { return columns * rows; }
};

// Strings of at most 16 bits. That of an absent cell is empty.
struct BitFields {
  std::uint16_t* values = nullptr;
  std::uint16_t* lengths = nullptr;
};

struct CellSums {
  std::uint64_t count = 0;
  std::uint64_t sum = 0;
  std::uint64_t sum_squares = 0;
};

// The loops that touch every reading, compiled for one instruction set. Except in narrow(), every array of
// cells, fields or bytes must be Padded.
struct RowKernels {
  static constexpr std::size_t least_to_narrow = 8;

  std::string_view instruction_set;

  // Makes one cell of each value. Returns whether each is no_reading or within its steps.
  bool (*narrow)(std::span<const std::uint64_t> values, const std::uint64_t* steps, Cell* cells);
  // Sets a bit for each cell that is not absent, and returns how many those are.
  std::size_t (*mark_present)(std::span<const Cell> cells, std::uint8_t* bitmap);
  // Gives each cell's two codings, and learns from it.
  void (*predict)(Block block, const Cell* cells, BitFields prefixes, BitFields suffixes, BitFields plain);
  std::size_t (*total_length)(std::span<const std::uint16_t> lengths);
  // Joins the fields, lowest bit first, and returns their size in whole bytes.
  std::size_t (*pack)(BitFields fields, std::size_t count, std::uint8_t* out);

  // Moves the items to the places of the bitmap's ones, and writes 0 elsewhere.
  void (*spread)(const std::uint8_t* items, std::span<const std::uint8_t> bitmap, std::uint8_t* out);
  // Gives the length of each cell's suffix or plain field. An absent cell has a prefix length of 0.
  void (*measure)(Block block, bool is_plain, const std::uint8_t* prefix_lengths, std::uint16_t* lengths);
  // Fills in the values, given the lengths, and returns the size in whole bytes. Throws MalformedInput.
  std::size_t (*unpack)(ByteView in, BitFields fields, std::size_t count);
  // The inverse of predict(), which learns the same.
  void (*restore)(Block block, bool is_plain, const std::uint8_t* prefix_lengths, BitFields fields,
                  Cell* cells);

  // Sums the first `width` cells of each row, of which there may be up to 256. Returns the largest.
  Cell (*add_rows)(const Cell* cells, std::size_t width, std::size_t stride, std::span<CellSums> rows);
  static constexpr std::size_t most_to_add = 256;
};

// Those that this processor can run, the fastest first.
std::span<const RowKernels> supported_row_kernels();

inline const RowKernels& row_kernels() {
  static const RowKernels& fastest = supported_row_kernels().front();
  return fastest;
}

}  // namespace grove
