#include "contract/contract.h"

#include <fmt/format.h>

#include <algorithm>

namespace grove::contract {
namespace {

void require(bool holds, const char* breach, Round round) {
  if (!holds) throw Breach(fmt::format("{}, in round {}", breach, round));
}

bool take_out(std::uint64_t value, Totals& totals) {
  const auto square = static_cast<unsigned __int128>(value) * value;
  if (totals.count == 0 || totals.sum < value || totals.sum_squares < square) return false;
  totals = {totals.count - 1, totals.sum - value, totals.sum_squares - square};
  return true;
}

constexpr auto has_succeeded = [](const auto& value) { return value.second.has_succeeded; };

}  // namespace

void Contract::send(const Reading& reading) {
  ++rounds_[reading.round].cells[reading.sensor][reading.value].unrefused;
}

void Contract::answer(const Reading& reading, Answer answer) {
  Attempts& attempts = rounds_.at(reading.round).cells.at(reading.sensor).at(reading.value);
  if (answer == Answer::refusal) {
    --attempts.unrefused;
  } else if (!attempts.has_succeeded) {
    attempts.has_succeeded = true;
    ++success_count_;
  }
  if (reading.round < final_below_) judge(reading.round);
}

void Contract::see_complete(Series series, Round round, const Totals& totals) {
  const auto [row, is_new] = rounds_[round].rows.emplace(series, round < final_below_ ? Totals{} : totals);
  require(row->second == totals, "a complete row changes", round);
}

void Contract::see_final(Round round) {
  require(round <= final_below_, "a round is final out of order", round);
  final_below_ = std::max(final_below_, round + 1);
  rounds_.try_emplace(round);
  judge(round);
}

void Contract::finish() const {
  for (auto open = rounds_.lower_bound(final_below_); open != rounds_.end(); ++open) {
    for (const auto& [sensor, cell] : open->second.cells)
      require(std::ranges::none_of(cell, has_succeeded), "an acknowledged reading is never final",
              open->first);
  }
}

void Contract::judge(Round round) const {
  const RoundRecord& record = rounds_.at(round);
  if (explains(record, record.cells.begin(), record.rows, true)) return;
  require(explains(record, record.cells.begin(), record.rows, false),
          "a result is not made of at most one sent reading of each sensor", round);
  require(false, "an acknowledged reading is missing", round);
}

// Whether these sensors, with one reading or none each, can add up to exactly what is left of the rows.
bool Contract::explains(const RoundRecord& record, std::map<Sensor, Cell>::const_iterator cell,
                        const std::map<Series, Totals>& left, bool needs_successes) const {
  if (cell == record.cells.end())
    return std::ranges::all_of(left, [](const auto& row) { return row.second == Totals{}; });
  const auto successes = needs_successes ? std::ranges::count_if(cell->second, has_succeeded) : 0;
  if (successes > 1) return false;
  for (const auto& [value, attempts] : cell->second) {
    if (attempts.unrefused == 0 || (successes == 1 && !attempts.has_succeeded)) continue;
    for (const Series series : series_of_.at(cell->first)) {
      std::map<Series, Totals> rest = left;
      if (take_out(value, rest[series]) && explains(record, std::next(cell), rest, needs_successes))
        return true;
    }
  }
  return successes == 0 && explains(record, std::next(cell), left, needs_successes);
}

}  // namespace grove::contract
