#pragma once

#include "base/bytes.h"
#include "store/cells.h"

namespace grove::store {

class ChunkSplice;

struct CodedChunk {
  SeriesId series = 0;
  SlotRange slots;  // From its first cell to its last.
  ByteView bytes;
};

// Chunks on their way into a block, or out of one.
class CodedChunks {
 public:
  std::size_t size() const { return places_.size(); }
  std::size_t memory_bytes() const { return bytes_.size() + places_.size() * sizeof(Place); }
  // Its bytes are valid until another chunk is added.
  CodedChunk operator[](std::size_t index) const {
    const std::size_t start = index == 0 ? 0 : places_[index - 1].end;
    const Place& place = places_[index];
    return {place.series, place.slots, ByteView(bytes_).subspan(start, place.end - start)};
  }

  void add(const CodedChunk& chunk);
  // Cuts the cells `first` to `end` into chunks of equal length, as near to `chunk_cells` as that can be.
  void encode(SeriesId series, const Run& run, std::size_t first, std::size_t end, std::size_t chunk_cells);
  void encode(SeriesId series, ChunkSplice& splice, std::size_t chunk_cells);

 private:
  struct Place {
    SeriesId series;
    SlotRange slots;
    std::size_t end;  // In bytes_.
  };

  std::vector<Place> places_;
  Bytes bytes_;
};

// encode() makes no shorter chunk unless there are fewer cells.
constexpr std::size_t least_cells_of_full_chunk(std::size_t chunk_cells) { return chunk_cells * 3 / 4; }

}  // namespace grove::store
