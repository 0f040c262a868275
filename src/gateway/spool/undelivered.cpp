#include "gateway/spool/undelivered.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace grove::gateway {

std::size_t UndeliveredReadings::size() const {
  std::size_t count = listed_.size();
  for (const Packed& lease : packed_) count += lease.rows.reading_count();
  return count;
}

void UndeliveredReadings::for_each(const std::function<void(const Undelivered&)>& visit) const {
  std::vector<std::tuple<Round, SensorId, std::uint64_t>> of_block;
  for (const Packed& lease : packed_) {
    const auto end_block = [&] {
      std::ranges::sort(of_block);
      for (const auto& [round, sensor, steps] : of_block)
        visit({round, sensor, steps, lease.clock.start_of(round)});
      of_block.clear();
    };
    Round start = 0;
    lease.rows.skim([&](const RowStore::Slice& slice) {
      if (std::exchange(start, slice.start) != slice.start) end_block();
      slice.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
        of_block.emplace_back(row - slice.strip.shift, lease.sensors[position], steps);
      });
    });
    end_block();
  }
  for (const Undelivered& reading : listed_) visit(reading);
}

}  // namespace grove::gateway
