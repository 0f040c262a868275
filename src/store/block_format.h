#pragma once

#include <compare>
#include <string>

#include "base/codec.h"
#include "store/cells.h"

// What the writer and the reader of a block agree on. docs/dev/blocks.md describes it.
namespace grove::store {

inline constexpr std::uint32_t format_version = 1;
inline constexpr std::string_view block_extension = ".block";

// What a block holds: the cells that some log entries add to one partition of one level.
struct BlockScope {
  std::uint8_t level = 0;
  SlotRange partition;
  LogIndex after = 0;  // The entries are those after this one, up to and including `through`.
  LogIndex through = 0;

  auto partition_key() const { return std::tuple(level, partition.first, partition.end); }
  auto key() const { return std::pair(partition_key(), after); }
  bool operator==(const BlockScope&) const = default;
  GROVE_FIELDS(level, partition, after, through)
};

struct PagePlace {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;  // With its checksum.

  bool operator==(const PagePlace&) const = default;
  GROVE_FIELDS(offset, size)
};

// A block's line in the manifest.
struct BlockInfo {
  BlockScope scope;
  SlotRange slots;  // From its first cell to its last.
  std::uint64_t bytes = 0;
  std::uint64_t digest = 0;
  PagePlace root;
  std::uint8_t depth = 0;  // The index pages on the way to a page of chunks.

  // Files of the same name have the same bytes, on any replica.
  std::string name() const;
  bool operator==(const BlockInfo&) const = default;
  GROVE_FIELDS(scope, slots, bytes, digest, root, depth)
};

// The order of cells in a block.
struct CellKey {
  SeriesId series = 0;
  Slot slot = 0;

  auto operator<=>(const CellKey&) const = default;
};

// An index page is an array of these: a page below it, and that page's last cell.
struct IndexEntry {
  Slot slot;
  std::uint64_t offset;
  SeriesId series;
  std::uint32_t size;

  CellKey last() const { return {series, slot}; }
  PagePlace place() const { return {offset, size}; }
};
static_assert(sizeof(IndexEntry) == 24 && std::endian::native == std::endian::little);

inline constexpr std::size_t checksum_bytes = sizeof(std::uint32_t);

// The first bytes of the file.
Bytes block_header(const BlockScope& scope);
// The digest of a file that goes on with `more`. That of no bytes is 0.
std::uint64_t extend_digest(std::uint64_t digest, ByteView more);

// A page's seed is its header's digest plus its offset, so a sound page in the wrong place fails too.
void append_checksum(Bytes& content, std::uint64_t seed);
// Returns the content. Throws MalformedInput.
ByteView checked_content(ByteView page, std::uint64_t seed);

}  // namespace grove::store
