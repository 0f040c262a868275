#include "gateway/spool/cargo.h"

namespace grove::gateway {

void CargoReader::read(ByteView changes) {
  for_each_change(changes, [&](Change kind, ByteReader& in) {
    if (kind != Change::strips && kind != Change::additions) return;
    const auto found = wishes_.find(in.number());
    if (found == wishes_.end()) return;
    Wish& wish = found->second;
    std::uint64_t place = in.number();
    if (kind == Change::additions) {
      for_each_addition(in, wish.sensor_count, [&](const Addition& addition) {
        if (place++ >= wish.from.addition) wish.found.additions.push(addition);
      });
    } else if (place + block_rows > wish.from.row) {
      wish.found.rows.add_stored(place, in.rest(), wish.sensor_count, [](const RowStore::Slice&) {});
    }
  });
}

}  // namespace grove::gateway
