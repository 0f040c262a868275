#include "clients/gateway/filled_cells.h"

#include <roaring/roaring.h>

#include <utility>

#include "base/assert.h"
#include "model/moments/sensor_set.h"

namespace grove::gateway {
namespace {

constexpr std::size_t empty_page_bytes = 256;

// A sensor's rounds are neighbours, so a steady or a dead sensor is one run.
std::uint32_t cell_of(Round round, std::uint32_t position) {
  static_assert(max_sensor_ids * FilledCells::rounds_per_page <= std::uint64_t{1} << 32);
  return static_cast<std::uint32_t>(position * FilledCells::rounds_per_page +
                                    round % FilledCells::rounds_per_page);
}

}  // namespace

void FilledCells::FreeBitmap::operator()(roaring_bitmap_s* bitmap) const { roaring_bitmap_free(bitmap); }

FilledCells::Page& FilledCells::page_of(Round round) {
  const std::uint64_t number = round / rounds_per_page;
  if (const auto found = pages_.find(number); found != pages_.end()) return found->second;
  const Bytes stored = disk_.read_page({token_, number});
  Page page;
  page.cells.reset(stored.empty() ? roaring_bitmap_create()
                                  : roaring_bitmap_portable_deserialize_safe(
                                        reinterpret_cast<const char*>(stored.data()), stored.size()));
  require_format(page.cells != nullptr, "a page of the spool's filled cells is damaged");
  opened_bytes_ += empty_page_bytes + stored.size();
  return pages_[number] = std::move(page);
}

bool FilledCells::fill(Round round, std::uint32_t position) {
  GROVE_ASSERT(round / rounds_per_page >= first_kept_);
  Page& page = page_of(round);
  page.changed = true;
  return roaring_bitmap_add_checked(page.cells.get(), cell_of(round, position));
}

bool FilledCells::is_filled(Round round, std::uint32_t position) {
  return round / rounds_per_page >= first_kept_ &&
         roaring_bitmap_contains(page_of(round).cells.get(), cell_of(round, position));
}

void FilledCells::forget_below(Round round) {
  first_kept_ = std::max(first_kept_, round / rounds_per_page);
  pages_.erase(pages_.begin(), pages_.lower_bound(first_kept_));
}

void FilledCells::add_to(Checkpoint& checkpoint) {
  std::erase_if(pages_, [](const auto& entry) { return !entry.second.changed; });
  for (auto& [number, page] : pages_) {
    // Runs are smallest, but slow to add to.
    const decltype(page.cells) runs(roaring_bitmap_copy(page.cells.get()));
    roaring_bitmap_run_optimize(runs.get());
    Bytes bytes(roaring_bitmap_portable_size_in_bytes(runs.get()));
    roaring_bitmap_portable_serialize(runs.get(), reinterpret_cast<char*>(bytes.data()));
    checkpoint.pages.push_back({{token_, number}, std::move(bytes)});
    page.changed = false;
  }
  checkpoint.first_kept.push_back({token_, first_kept_});
  opened_bytes_ = 0;
}

}  // namespace grove::gateway
