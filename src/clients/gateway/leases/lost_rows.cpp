#include "clients/gateway/leases/lost_rows.h"

#include <utility>

namespace grove::gateway {

void LostRows::make_room(std::span<const RoundRange> known_empty, LeaseProgress& progress) const {
  rows_.skim([&](const RowStore::Slice& slice) {
    const RoundRange known = known_empty[slice.strip.position];
    const RowMask rows = slice.rows & mask_of(known, slice.start);
    if (rows == 0) return;
    progress.sealed_below = std::min<Round>(progress.sealed_below, slice.start + std::countr_zero(rows));
    progress.passed_below = std::max(progress.passed_below, known.end);
  });
}

bool LostRows::deliver(std::span<const RoundRange> known_empty) {
  RowStore left;
  Round block = 0;
  rows_.skim([&](const RowStore::Slice& slice) {
    if (std::exchange(block, slice.start) != slice.start) spool_.place(lease_);
    const std::uint32_t position = slice.strip.position;
    left.add_own_rounds(slice, [&](Round round, std::uint64_t steps) {
      return !deliver({round, position, steps}, known_empty[position]);
    });
  });
  rows_ = std::move(left);
  return give_up(Verdict::expired);
}

bool LostRows::deliver(const HeldReading& reading, RoundRange known_empty) {
  if (reading.round >= known_empty.first && reading.round < known_empty.end)
    return spool_.add(lease_, reading);
  const LeaseTerms& terms = lease_.terms();
  const Micros time = clock_.start_of(reading.round);
  if (time < terms.clock.origin_unix || lease_.is_superseded(reading.position)) return false;
  const Round round = terms.clock.round_at(time);
  if (round < lease_.open_from(reading.position)) return false;
  if (!spool_.add(lease_, {round, reading.position, reading.steps}))
    report_.add(round, terms.sensors[reading.position], Verdict::duplicate);
  return true;
}

bool LostRows::give_up(Verdict verdict) {
  if (rows_.reading_count() == 0) return false;
  const std::vector<SensorId>& sensors = lease_.terms().sensors;
  rows_.skim([&](const RowStore::Slice& slice) {
    slice.for_each(
        [&](Round round, std::uint64_t) { report_.add(round, sensors[slice.strip.position], verdict); });
  });
  spool_.add_undelivered(std::exchange(rows_, {}), sensors, clock_);
  return true;
}

}  // namespace grove::gateway
