#include "store/block.h"

namespace grove::store {
namespace {

std::uint64_t next_serial() {
  static std::atomic<std::uint64_t> opened = 0;
  return ++opened;
}

}  // namespace

Block::Block(const Folder& folder, const BlockInfo& info)
    : info_(info),
      serial_(next_serial()),
      seed_(extend_digest(0, block_header(info.scope))),
      file_(folder.open(info.name())),
      is_damaged_(!file_ || file_->size() != info.bytes) {}

void Block::fail(const std::string& cause) const {
  is_damaged_ = true;
  throw DamagedBlock(info_, cause);
}

void Block::read_bytes(std::uint64_t offset, std::span<std::uint8_t> into) const {
  require_format(offset <= info_.bytes && into.size() <= info_.bytes - offset, "a read is outside its block");
  if (!file_) fail("the file is missing");
  std::size_t count = 0;
  try {
    count = file_->read_at(offset, into);
  } catch (const UserError& error) {
    fail(error.what());
  }
  if (count != into.size()) fail("the file ends early");
}

bool Block::read_without_waiting(std::uint64_t offset, std::span<std::uint8_t> into) const try {
  return file_ && offset <= info_.bytes && into.size() <= info_.bytes - offset &&
         file_->read_without_waiting(offset, into);
} catch (const UserError& error) {
  fail(error.what());
}

bool Block::read_page(PagePlace place, Bytes& content) const {
  constexpr std::size_t max_page_bytes = 16 << 20;
  try {
    require_format(place.size <= max_page_bytes, "a page is too long");
    content.resize(place.size);
    const bool waits = !read_without_waiting(place.offset, content);
    if (waits) read_bytes(place.offset, content);
    content.resize(checked_content(content, seed_ + place.offset).size());
    return waits;
  } catch (const MalformedInput& error) {
    fail(error.what());
  }
}

void Block::read_all(absl::FunctionRef<void(ByteView)> take) const {
  constexpr std::uint64_t piece_bytes = 256 << 10;
  Bytes piece;
  std::uint64_t digest = 0;
  for (std::uint64_t offset = 0; offset < info_.bytes; offset += piece.size()) {
    piece.resize(std::min(piece_bytes, info_.bytes - offset));
    read_bytes(offset, piece);
    digest = extend_digest(digest, piece);
    take(piece);
  }
  if (digest != info_.digest) fail("the digest is wrong");
}

void Block::check(Step step) const try {
  read_all([&](ByteView) { step(); });
} catch (const DamagedBlock&) {
  return;  // The read has marked it.
}

}  // namespace grove::store
