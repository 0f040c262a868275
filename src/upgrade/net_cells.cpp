#include "upgrade/net_cells.h"

namespace grove::upgrade {
namespace {

// Calls visit(series and round, const store::Cell&).
template <class Visit>
void for_each_cell(const Partial& partial, Visit visit) {
  auto extremes = partial.extremes.begin();
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    const CoverSeries& part = partial.cover->series[index];
    const store::Cell cell{{.sum = record.sum, .sum_squares = record.sum_squares, .count = record.count},
                           part.has_extremes ? *extremes++ : Extremes{}};
    if (record.count != 0) visit({part.series, partial.rounds.first + offset}, cell);
  });
}

}  // namespace

void NetCells::expect_withdrawal(LogIndex entry, const Partial& partial) {
  for_each_cell(partial,
                [&](Place place, const store::Cell&) { last_withdrawals_[stretch_of(place)] = entry; });
}

void NetCells::confirm_repeat(SeriesId series, Round round, const Extremes& extremes) {
  confirmed_[{series, round}].merge(extremes);
}

void NetCells::add(LogIndex entry, const Partial& partial, Write write) {
  for_each_cell(partial, [&](Place place, store::Cell cell) {
    if (const auto repeats = confirmed_.find(place); repeats != confirmed_.end())
      cell.extremes.merge(repeats->second);
    const auto last = last_withdrawals_.find(stretch_of(place));
    if (last == last_withdrawals_.end() || last->second < entry)
      return write(place.first, place.second, cell);
    store::Cell& kept = kept_until_[last->second][place];
    kept.sums += cell.sums;
    if (!cell.extremes.empty()) kept.extremes.merge(cell.extremes);
  });
}

void NetCells::withdraw(const Partial& partial) {
  for_each_cell(partial, [&](Place place, const store::Cell& cell) {
    store::Sums& kept = kept_until_[last_withdrawals_.at(stretch_of(place))][place].sums;
    kept.count -= cell.sums.count;
    kept.sum -= cell.sums.sum;
    if (__builtin_sub_overflow(kept.sum_squares, cell.sums.sum_squares, &kept.sum_squares))
      --kept.sum_squares_carry;
  });
}

void NetCells::end_entry(LogIndex entry, Write write) {
  const auto due = kept_until_.extract(entry);
  if (!due) return;
  for (const auto& [place, cell] : due.mapped()) write(place.first, place.second, cell);
}

}  // namespace grove::upgrade
