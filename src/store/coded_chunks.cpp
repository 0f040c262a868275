#include "store/coded_chunks.h"

#include "store/chunk_codec.h"

namespace grove::store {

void CodedChunks::add(const CodedChunk& chunk) {
  ByteWriter(bytes_).raw(chunk.bytes);
  places_.push_back({chunk.series, chunk.slots, bytes_.size()});
}

void CodedChunks::encode(SeriesId series, const Run& run, std::size_t first, std::size_t end,
                         std::size_t chunk_cells) {
  const std::size_t nearest = (end - first + chunk_cells / 2) / chunk_cells;
  const std::size_t fewest = (end - first + max_column_size - 1) / max_column_size;
  for (std::size_t left = std::max(nearest, fewest); left > 0; --left) {
    const std::size_t cut = first + (end - first) / left;
    encode_chunk(run, first, cut, bytes_);
    places_.push_back({series, {run.slots[first], run.slots[cut - 1] + 1}, bytes_.size()});
    first = cut;
  }
}

}  // namespace grove::store
