#include "store/sum_cache.h"

namespace grove::store {
namespace {

// Every query of many series looks through all of them.
constexpr std::size_t max_sheets = 1024;

}  // namespace

SumCache::Sheets SumCache::find(const Columns& columns, std::uint64_t forget_before) {
  const std::lock_guard lock(mutex_);
  Sheets found;
  std::erase_if(sheets_, [&](const std::shared_ptr<const Sheet>& sheet) {
    // Sheets that share their list of members need only one comparison.
    if (sheet->columns != (found.empty() ? columns : found.back()->columns)) return false;
    if (sheet->made_at < forget_before) return true;
    found.push_back(sheet);
    return false;
  });
  return found;
}

// A large one goes sooner, so that an export does not push out the sums of all dashboards.
void SumCache::drop_one() {
  const std::uint64_t now = clock();
  const auto waste = [&](const auto& sheet) {
    return Uint128{now - std::min<std::uint64_t>(now, sheet->used_at)} * sheet->bytes;
  };
  sheets_.erase(std::ranges::max_element(sheets_, {}, waste));
}

std::shared_ptr<SumCache::Sheet> SumCache::make(std::uint64_t block, const Columns& columns,
                                                std::vector<SlotRange> rows, std::size_t cell_bytes) {
  const std::size_t bytes = sizeof(Sheet) + columns.members().size_bytes() +
                            rows.size() * (sizeof(SlotRange) + columns.count() * cell_bytes);
  const std::lock_guard lock(mutex_);
  while (bytes_ + bytes > max_bytes_ && !sheets_.empty()) drop_one();
  if (bytes_ + bytes > max_bytes_) return nullptr;
  const std::uint64_t now = clock();
  auto* const sheet = new Sheet{block, columns, std::move(rows), {}, bytes, now, now};
  bytes_ += bytes;
  return {sheet, [this](const Sheet* ended) {
            bytes_ -= ended->bytes;
            delete ended;
          }};
}

void SumCache::keep(std::shared_ptr<const Sheet> filled) {
  const std::lock_guard lock(mutex_);
  if (sheets_.size() == max_sheets) drop_one();
  sheets_.push_back(std::move(filled));
}

}  // namespace grove::store
