#include "store/block_writer.h"

#include <array>

#include "base/assert.h"
#include "store/chunk_codec.h"

namespace grove::store {

BlockWriter::BlockWriter(const BlockScope& scope, const Tuning& tuning, Sink sink)
    : tuning_(tuning), sink_(std::move(sink)), info_{.scope = scope} {
  GROVE_ASSERT(tuning.page_bytes > sizeof(IndexEntry));
  write(block_header(scope));
  seed_ = info_.digest;
}

void BlockWriter::write(ByteView bytes) {
  sink_(bytes);
  info_.bytes += bytes.size();
  info_.digest = extend_digest(info_.digest, bytes);
}

void BlockWriter::add(SeriesId series, const Run& run, std::size_t first, std::size_t end) {
  if (first == end) return;
  GROVE_ASSERT(last_ < CellKey{series, run.slots[first]});
  last_ = {series, run.slots[end - 1]};
  while (first < end) {
    if (!chunk_.empty() && (series != series_ || chunk_.size() == tuning_.chunk_cells)) close_chunk();
    series_ = series;
    const std::size_t taken = std::min(end - first, tuning_.chunk_cells - chunk_.size());
    chunk_.append(run, first, first + taken);
    first += taken;
  }
}

void BlockWriter::close_chunk() {
  const SlotRange slots{chunk_.slots.front(), chunk_.slots.back() + 1};
  GROVE_ASSERT(intersection(slots, info_.scope.partition) == slots);
  info_.slots = hull(info_.slots, slots);
  coded_.clear();
  encode_chunk(chunk_, coded_);
  chunk_.clear();

  if (pages_[0].content.size() >= tuning_.page_bytes) close_page(0);
  OpenPage& page = pages_[0];
  ByteWriter out(page.content);
  out.number(series_ - page.last.series);
  out.number(slots.first - info_.scope.partition.first);
  out.number(slots.size());
  out.blob(coded_);
  page.last = {series_, slots.end - 1};
}

PagePlace BlockWriter::write_page(std::size_t height) {
  OpenPage& page = pages_[height];
  append_checksum(page.content, seed_ + info_.bytes);
  const PagePlace place{info_.bytes, static_cast<std::uint32_t>(page.content.size())};
  write(page.content);
  page.content.clear();
  page.last = {};
  return place;
}

void BlockWriter::close_page(std::size_t height) {
  const CellKey last = pages_[height].last;
  const PagePlace place = write_page(height);
  if (height + 1 == pages_.size()) pages_.emplace_back();
  if (pages_[height + 1].content.size() >= tuning_.page_bytes) close_page(height + 1);
  OpenPage& parent = pages_[height + 1];
  const IndexEntry entry{last.slot, place.offset, last.series, place.size};
  ByteWriter(parent.content).raw(std::bit_cast<std::array<std::uint8_t, sizeof entry>>(entry));
  parent.last = last;
}

BlockInfo BlockWriter::finish() {
  GROVE_ASSERT(!chunk_.empty());
  close_chunk();
  for (; info_.depth + 1U < pages_.size(); ++info_.depth) close_page(info_.depth);
  info_.root = write_page(info_.depth);
  return info_;
}

}  // namespace grove::store
