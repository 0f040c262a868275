#include "upgrade/old_spool/filled_cells.h"

#include <optional>
#include <utility>

namespace grove::old {
namespace {

constexpr Round rounds_per_page = 1024;
constexpr std::size_t bitset_bytes = 8192;
constexpr std::uint16_t cookie_with_runs = 12347;
constexpr std::size_t least_containers_with_offsets = 4;

std::uint16_t word_at(ByteView bytes, std::size_t index) {
  return bytes[2 * index] | bytes[2 * index + 1] << 8;
}

// The 16-bit members, if these bytes begin with a bitset of so many and not with an array.
std::optional<Bytes> array_for_bitset(ByteView bytes, std::size_t count) {
  if (bytes.size() < bitset_bytes) return std::nullopt;
  std::size_t rising = 1;
  while (rising < count && word_at(bytes, rising - 1) < word_at(bytes, rising)) ++rising;
  if (rising == count) return std::nullopt;
  Bytes array;
  for (std::size_t bit = 0; bit < 8 * bitset_bytes; ++bit) {
    if ((bytes[bit / 8] >> bit % 8 & 1) != 0)
      array.insert(array.end(), {static_cast<std::uint8_t>(bit), static_cast<std::uint8_t>(bit >> 8)});
  }
  return array.size() == 2 * count ? std::optional(array) : std::nullopt;
}

// Those releases could store a sparse container as a bitset, which Roaring's format has no way to say. The
// library ignores the containers' offsets, so they may stay as they are.
Bytes with_sparse_bitsets_as_arrays(ByteView stored) {
  Bytes mended;
  const auto copy = [&](std::size_t size) {
    require_format(size <= stored.size(), "a page of filled cells is damaged");
    const ByteView part = std::exchange(stored, stored.subspan(size)).first(size);
    mended.insert(mended.end(), part.begin(), part.end());
    return part;
  };
  const ByteView cookie = copy(4);
  const bool has_runs = word_at(cookie, 0) == cookie_with_runs;
  const ByteView size = copy(has_runs ? 0 : 4);
  const std::size_t containers =
      has_runs ? word_at(cookie, 1) + 1 : word_at(size, 0) + (std::size_t{word_at(size, 1)} << 16);
  const ByteView run_flags = copy(has_runs ? (containers + 7) / 8 : 0);
  const ByteView counts = copy(4 * containers);
  if (!has_runs || containers >= least_containers_with_offsets) copy(4 * containers);
  for (std::size_t index = 0; index < containers; ++index) {
    const std::size_t count = word_at(counts, 2 * index + 1) + 1;
    if (has_runs && (run_flags[index / 8] >> index % 8 & 1) != 0) {
      copy(std::size_t{4} * word_at(copy(2), 0));
    } else if (2 * count > bitset_bytes) {
      copy(bitset_bytes);
    } else if (const std::optional<Bytes> array = array_for_bitset(stored, count)) {
      mended.insert(mended.end(), array->begin(), array->end());
      stored = stored.subspan(bitset_bytes);
    } else {
      copy(2 * count);
    }
  }
  return mended;
}

}  // namespace

bool FilledCells::fill(Round round, SensorId sensor) {
  return pages_[round / rounds_per_page].addChecked(sensor * rounds_per_page + round % rounds_per_page);
}

void FilledCells::add_page(std::uint64_t number, ByteView stored) {
  if (stored.empty()) return;
  const Bytes mended = with_sparse_bitsets_as_arrays(stored);
  const std::string_view bytes = as_text(mended);
  roaring_bitmap_t* const cells = roaring_bitmap_portable_deserialize_safe(bytes.data(), bytes.size());
  require_format(cells != nullptr, "a page of filled cells is damaged");
  pages_[number] |= Roaring(cells);
}

std::map<SensorId, RoundSet> FilledCells::from(Round first) const {
  std::map<SensorId, RoundSet> filled;
  for (auto page = pages_.lower_bound(first / rounds_per_page); page != pages_.end(); ++page) {
    for (const std::uint32_t cell : page->second) {
      const Round round = page->first * rounds_per_page + cell % rounds_per_page;
      if (round >= first) filled[cell / rounds_per_page].add({round, round + 1});
    }
  }
  return filled;
}

}  // namespace grove::old
