#include "store/block_writer.h"

#include <array>

#include "base/assert.h"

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

void BlockWriter::add(const CodedChunks& chunks) {
  for (std::size_t index = 0; index < chunks.size(); ++index) add(chunks[index]);
}

void BlockWriter::add(const CodedChunk& chunk) {
  const SlotRange slots = chunk.slots;
  GROVE_ASSERT(last_ < CellKey{chunk.series, slots.first});
  GROVE_ASSERT(intersection(slots, info_.scope.partition) == slots);
  last_ = {chunk.series, slots.end - 1};
  info_.slots = hull(info_.slots, slots);

  if (pages_[0].content.size() >= tuning_.page_bytes) close_page(0);
  OpenPage& page = pages_[0];
  ByteWriter out(page.content);
  out.number(chunk.series - page.last.series);
  out.number(slots.first - info_.scope.partition.first);
  out.number(slots.size());
  out.blob(chunk.bytes);
  page.last = *last_;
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
  GROVE_ASSERT(last_.has_value());
  for (; info_.depth + 1U < pages_.size(); ++info_.depth) close_page(info_.depth);
  info_.root = write_page(info_.depth);
  return info_;
}

}  // namespace grove::store
