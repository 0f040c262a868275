#include "store/coded_chunks.h"

#include <utility>

#include "store/chunk_codec.h"

namespace grove::store {
namespace {

// Calls visit(first, end) for each chunk.
template <class Visit>
void cut_evenly(std::uint64_t first, std::uint64_t end, std::size_t chunk_cells, Visit visit) {
  const std::size_t nearest = (end - first + chunk_cells / 2) / chunk_cells;
  const std::size_t fewest = (end - first + max_column_size - 1) / max_column_size;
  for (std::size_t left = std::max(nearest, fewest); left > 0; --left) {
    const std::uint64_t cut = first + (end - first) / left;
    visit(std::exchange(first, cut), cut);
  }
}

}  // namespace

void CodedChunks::add(const CodedChunk& chunk) {
  ByteWriter(bytes_).raw(chunk.bytes);
  places_.push_back({chunk.series, chunk.slots, bytes_.size()});
}

void CodedChunks::encode(SeriesId series, const Run& run, std::size_t first, std::size_t end,
                         std::size_t chunk_cells) {
  cut_evenly(first, end, chunk_cells, [&](std::size_t from, std::size_t to) {
    encode_chunk(run, from, to, bytes_);
    places_.push_back({series, {run.slots[from], run.slots[to - 1] + 1}, bytes_.size()});
  });
}

void CodedChunks::encode(SeriesId series, ChunkSplice& splice, std::size_t chunk_cells) {
  cut_evenly(splice.slots().first, splice.slots().end, chunk_cells, [&](Slot from, Slot to) {
    splice.encode({from, to}, bytes_);
    places_.push_back({series, {from, to}, bytes_.size()});
  });
}

}  // namespace grove::store
