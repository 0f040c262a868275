#include "upgrade/old_spool/filled_cells.h"

namespace grove::old {
namespace {

constexpr Round rounds_per_page = 1024;

}  // namespace

bool FilledCells::fill(Round round, SensorId sensor) {
  return pages_[round / rounds_per_page].addChecked(sensor * rounds_per_page + round % rounds_per_page);
}

void FilledCells::add_page(std::uint64_t number, ByteView stored) {
  if (stored.empty()) return;
  const std::string_view bytes = as_text(stored);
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
