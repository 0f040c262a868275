#include "moments/skips.h"

#include <algorithm>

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

// Cells are numbered sensor by sensor, so a lone random skip is one small distance: about two bytes.
void encode_skips(ByteWriter& out, const std::vector<Skip>& skips, std::uint32_t round_count) {
  out.number(skips.size());
  std::uint64_t next_cell = 0;
  for (const Skip& skip : skips) {
    const std::uint64_t cell = std::uint64_t{skip.sensor} * round_count + skip.first;
    const std::uint32_t length = skip.end - skip.first;
    out.number((cell - next_cell) * 2 + (length > 1 ? 1 : 0));
    if (length > 1) out.number(length);
    next_cell = cell + length;
  }
}

void decode_skips(ByteReader& in, std::uint32_t round_count, SensorId sensor_end, std::vector<Skip>& skips) {
  skips.clear();
  const std::uint64_t cell_count = std::uint64_t{sensor_end} * round_count;
  std::uint64_t next_cell = 0;
  for (std::size_t left = in.count(); left > 0; --left) {
    const std::uint64_t code = in.number();
    const std::uint64_t cell = next_cell + code / 2;
    require_format(cell < cell_count, "a skip names a sensor that is not there");
    const auto first = static_cast<std::uint32_t>(cell % round_count);
    const std::uint32_t length = code % 2 == 1 ? in.number<std::uint32_t>(round_count - first) : 1;
    require_format(length > 0, "a skip is empty");
    skips.push_back({static_cast<SensorId>(cell / round_count), first, first + length});
    next_cell = cell + length;
  }
}

}  // namespace grove
