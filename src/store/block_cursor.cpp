#include "store/block_cursor.h"

#include <cstring>

#include "store/decoded_chunk.h"

namespace grove::store {

bool BlockCursor::seek(CellKey key) {
  const bool is_ahead_in_page = sought_ && *sought_ <= key && key <= page_last_;
  sought_.reset();
  if (!is_ahead_in_page && !find_page(key)) return false;
  while (CellKey{series_, slots_.end - 1} < key) {
    if (parsed_bytes_ == page_.size() && path_.empty()) return false;
    parse_chunk();
  }
  sought_ = key;
  return true;
}

bool BlockCursor::next() {
  const CellKey end{series_, slots_.end};
  if (!seek(end)) return false;
  if (CellKey{series_, slots_.first} < end) block_.fail("two chunks overlap");
  return true;
}

std::optional<PagePlace> BlockCursor::page_of(CellKey key) {
  sought_.reset();
  PagePlace place = block_.info().root;
  page_last_ = {all_series, no_round};
  for (IndexPage& index : path_) {
    if (index.place != place) load(place, index);
    const auto entry = std::ranges::lower_bound(index.entries, key, {}, &IndexEntry::last);
    if (entry == index.entries.end()) return std::nullopt;
    place = entry->place();
    page_last_ = entry->last();
  }
  return place;
}

bool BlockCursor::find_page(CellKey key) {
  const std::optional<PagePlace> place = page_of(key);
  if (!place) return false;
  if (page_place_ != place) has_waited_ |= block_.read_page(*place, page_);
  page_place_ = place;
  parsed_bytes_ = 0;
  series_ = 0;
  parse_chunk();
  return true;
}

void BlockCursor::load(PagePlace place, IndexPage& page) const {
  Bytes content;
  block_.read_page(place, content);
  if (content.size() % sizeof(IndexEntry) != 0) block_.fail("an index page has a part of an entry");
  page.entries.resize(content.size() / sizeof(IndexEntry));
  std::memcpy(page.entries.data(), content.data(), content.size());
  page.place = place;
}

void BlockCursor::parse_chunk() try {
  const SlotRange partition = block_.info().scope.partition;
  ByteReader in(ByteView(page_).subspan(parsed_bytes_));
  series_ += in.number<SeriesId>(all_series - series_);
  slots_.first = partition.first + in.number(partition.size());
  slots_.end = slots_.first + in.number(partition.end - slots_.first);
  require_format(!slots_.empty(), "a chunk has no slots");
  chunk_bytes_ = in.blob().size();
  parsed_bytes_ = page_.size() - in.remaining();
} catch (const MalformedInput& error) {
  block_.fail(error.what());
}

void BlockCursor::read(SlotRange wanted, Run& out) const {
  DecodedChunk cells;
  read(wanted, cells);
  cells.copy_to(out);
}

void BlockCursor::read(SlotRange wanted, DecodedChunk& out) const try {
  out.decode(coded().bytes, slots_, wanted);
} catch (const MalformedInput& error) {
  block_.fail(error.what());
}

std::optional<Slot> BlockCursor::first_slot(SeriesId series, SlotRange slots) {
  if (!seek(series, slots)) return std::nullopt;
  if (slots_.first >= slots.first) return slots_.first;
  Run run;
  read(slots, run);
  return run.empty() ? std::nullopt : std::optional(run.slots.front());
}

// The index only leads forwards, so this bisects for the last chunk.
std::optional<Slot> BlockCursor::last_slot(SeriesId series, SlotRange slots) {
  std::optional<Slot> last;
  for (SlotRange unknown = intersection(slots, block_.info().slots); !unknown.empty();) {
    const Slot middle = unknown.first + unknown.size() / 2;
    if (!seek(series, {middle, slots.end})) {
      unknown.end = middle;
    } else if (slots_.end <= slots.end) {
      last = slots_.end - 1;
      unknown.first = slots_.end;
    } else {
      Run run;
      read(slots, run);
      return run.empty() ? last : run.slots.back();
    }
  }
  return last;
}

}  // namespace grove::store
