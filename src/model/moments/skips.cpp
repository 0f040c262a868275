#include "model/moments/skips.h"

#include <algorithm>
#include <ranges>

namespace grove {

void normalize_skips(std::vector<Skip>& skips) {
  std::ranges::sort(skips);
  std::size_t kept = 0;
  for (const Skip& skip : skips) {
    if (kept > 0 && skips[kept - 1].sensor == skip.sensor && skips[kept - 1].end == skip.first) {
      skips[kept - 1].end = skip.end;
    } else {
      skips[kept++] = skip;
    }
  }
  skips.resize(kept);
}

// Cells are numbered sensor by sensor, so a lone random skip is one small distance, about two bytes, and a
// whole gateway that skips is one run.
void encode_skips(ByteWriter& out, const std::vector<Skip>& skips, std::uint32_t round_count) {
  const auto first_cell = [&](std::size_t index) {
    return std::uint64_t{skips[index].sensor} * round_count + skips[index].first;
  };
  const auto end_cell = [&](std::size_t index) {
    return first_cell(index) + skips[index].end - skips[index].first;
  };
  const auto ends_run = [&](std::size_t index) {
    return index + 1 == skips.size() || end_cell(index) != first_cell(index + 1);
  };
  out.number(std::ranges::count_if(std::views::iota(std::size_t{0}, skips.size()), ends_run));
  std::uint64_t next_cell = 0;
  for (std::size_t index = 0; index < skips.size(); ++index) {
    const std::uint64_t cell = first_cell(index);
    while (!ends_run(index)) ++index;
    const std::uint64_t length = end_cell(index) - cell;
    out.number((cell - next_cell) * 2 + (length > 1 ? 1 : 0));
    if (length > 1) out.number(length);
    next_cell = cell + length;
  }
}

void decode_skips(ByteReader& in, std::uint32_t round_count, SensorId sensor_end, std::vector<Skip>& skips) {
  skips.clear();
  const std::uint64_t cell_count = std::uint64_t{sensor_end} * round_count;
  std::uint64_t cell = 0;
  for (std::size_t left = in.count(); left > 0; --left) {
    const std::uint64_t code = in.number();
    cell += code / 2;
    require_format(cell < cell_count, "a skip names a sensor that is not there");
    const std::uint64_t end_cell = cell + (code % 2 == 1 ? in.number(cell_count - cell) : 1);
    require_format(end_cell > cell, "a skip is empty");
    for_each_skip_in(cell, end_cell, round_count, [&](const Skip& skip) { skips.push_back(skip); });
    cell = end_cell;
  }
}

}  // namespace grove
