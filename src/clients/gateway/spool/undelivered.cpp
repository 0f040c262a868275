#include "clients/gateway/spool/undelivered.h"

#include <algorithm>
#include <utility>

namespace grove::gateway {

std::size_t UndeliveredReadings::size() const {
  std::size_t count = listed_.size();
  for (const auto& [rows, sensors] : packed_) count += rows.reading_count();
  return count;
}

void UndeliveredReadings::for_each(const std::function<void(const Undelivered&)>& visit) const {
  std::vector<Undelivered> of_block;
  const auto end_block = [&] {
    std::ranges::sort(of_block, {}, [](const Undelivered& one) { return std::pair(one.round, one.sensor); });
    for (const Undelivered& reading : of_block) visit(reading);
    of_block.clear();
  };
  for (const auto& lease : packed_) {
    Round start = 0;
    lease.first.skim([&](const RowStore::Slice& slice) {
      if (std::exchange(start, slice.start) != slice.start) end_block();
      slice.for_each([&](Round row, std::uint64_t steps) {
        of_block.push_back({row - slice.strip.shift, lease.second[slice.strip.position], steps});
      });
    });
    end_block();
  }
  for (const Undelivered& reading : listed_) visit(reading);
}

}  // namespace grove::gateway
