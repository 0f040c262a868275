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

void take_out(const store::Sums& part, store::Sums& sums) {
  sums.count -= part.count;
  sums.sum -= part.sum;
  if (__builtin_sub_overflow(sums.sum_squares, part.sum_squares, &sums.sum_squares)) --sums.sum_squares_carry;
}

}  // namespace

void NetCells::expect_withdrawal(LogIndex entry, const Partial& partial) {
  for_each_cell(partial,
                [&](Place place, const store::Cell&) { last_withdrawals_[stretch_of(place)] = entry; });
}

void NetCells::leave_out(LogIndex last_entry, SeriesId series, Round round, std::uint64_t steps) {
  last_withdrawals_[stretch_of({series, round})] = last_entry;
  left_out_[{series, round}] += {.sum = steps, .sum_squares = Uint128{steps} * steps, .count = 1};
}

void NetCells::add(LogIndex entry, const Partial& partial, Write write) {
  for_each_cell(partial, [&](Place place, const store::Cell& cell) {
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
    take_out(cell.sums, kept_until_[last_withdrawals_.at(stretch_of(place))][place].sums);
  });
}

void NetCells::end_entry(LogIndex entry, Write write) {
  const auto due = kept_until_.extract(entry);
  if (!due) return;
  for (auto [place, cell] : due.mapped()) {
    if (const auto repeats = left_out_.find(place); repeats != left_out_.end())
      take_out(repeats->second, cell.sums);
    write(place.first, place.second, cell);
  }
}

}  // namespace grove::upgrade
