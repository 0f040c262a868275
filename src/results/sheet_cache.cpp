#include "results/sheet_cache.h"

#include <algorithm>
#include <bit>

namespace grove {
namespace {

// Long enough for a client between two pages, or two scrapes.
constexpr unsigned max_idle_checks = 20;
constexpr unsigned max_idle_checks_once_read = 2;
// Sheets are searched one by one, so short ones must not pile up.
constexpr std::size_t max_sheets = 256;

}  // namespace

std::shared_ptr<Sheet> SheetCache::use(RoundRange rounds, Sheet::Shape shape) {
  const auto found = std::ranges::find_if(kept_, [&](const Kept& kept) {
    const RoundRange held = kept.sheet->rounds();
    return kept.sheet->shape() == shape && held.first <= rounds.first && rounds.first < held.end;
  });
  if (found == kept_.end()) return nullptr;
  kept_.splice(kept_.end(), kept_, found);
  found->idle_checks = 0;
  found->is_read_to_end = rounds.end >= found->sheet->rounds().end;
  return found->sheet;
}

std::size_t SheetCache::held_bytes() const {
  std::size_t bytes = 0;
  for (const Kept& kept : kept_) bytes += kept.size_bytes();
  return bytes;
}

bool SheetCache::make_room(std::size_t bytes) {
  while (held_bytes() + bytes > max_bytes || kept_.size() >= max_sheets) {
    const auto oldest = std::ranges::find_if(kept_, &Kept::may_give_way);
    if (oldest == kept_.end()) return false;
    kept_.erase(oldest);
  }
  return true;
}

std::shared_ptr<Sheet> SheetCache::find(RoundRange rounds, Sheet::Shape shape) {
  const std::lock_guard lock(mutex_);
  return use(rounds, shape);
}

std::shared_ptr<Sheet> SheetCache::find_or_add(RoundRange rounds, Sheet::Shape shape, Round length) {
  const std::lock_guard lock(mutex_);
  if (std::shared_ptr<Sheet> found = use(rounds, shape)) return found;
  length = std::min(std::bit_ceil(length), std::bit_floor(max_sheet_bytes / shape.bytes_per_round()));
  const Round useless = std::min(rounds.size(), length / 2);
  while (length > useless && !make_room(length * shape.bytes_per_round())) length /= 2;
  if (length <= useless) return nullptr;
  // Aligned, so that it also serves a reader that goes backwards.
  RoundRange vacant{rounds.first / length * length, rounds.first / length * length + length};
  for (const Kept& kept : kept_) {
    if (kept.sheet->shape() != shape) continue;
    const RoundRange held = kept.sheet->rounds();
    if (held.end <= rounds.first) vacant.first = std::max(vacant.first, held.end);
    if (held.first > rounds.first) vacant.end = std::min(vacant.end, held.first);
  }
  kept_.push_back({std::make_shared<Sheet>(vacant, shape)});
  return use(rounds, shape);
}

void SheetCache::drop_idle() {
  const std::lock_guard lock(mutex_);
  for (Kept& kept : kept_) kept.idle_checks = kept.sheet.use_count() == 1 ? kept.idle_checks + 1 : 0;
  std::erase_if(kept_, [](const Kept& kept) {
    return kept.idle_checks > (kept.is_read_to_end ? max_idle_checks_once_read : max_idle_checks);
  });
}

void SheetCache::clear() {
  const std::lock_guard lock(mutex_);
  kept_.clear();
}

std::size_t SheetCache::size_bytes() {
  const std::lock_guard lock(mutex_);
  return held_bytes();
}

}  // namespace grove
