#include "contract/contract.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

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
  const bool is_newly_final = round == final_below_;
  final_below_ += is_newly_final;
  judge(round, is_newly_final);
}

void Contract::finish() {
  for (auto open = rounds_.lower_bound(final_below_); open != rounds_.end(); ++open) {
    judge(open->first);
    for (const auto& [sensor, cell] : open->second.cells)
      require(std::ranges::none_of(cell, has_succeeded), "an acknowledged reading is never final",
              open->first);
  }
}

// Finds every way in which the sensors, with one reading or none each, add up to exactly a round's rows.
struct Contract::Search {
  void from(std::map<Sensor, Cell>::const_iterator cell, const std::map<Series, Totals>& left, Edits edits) {
    if (cell == record.cells.end()) return conclude(left, edits);
    const auto& [sensor, values] = *cell;
    const auto successes = needs_successes ? std::ranges::count_if(values, has_succeeded) : 0;
    if (successes > 1) return;
    if (successes == 0) from(std::next(cell), left, edits);
    const std::vector<Series>& series = series_of.at(sensor);
    for (std::size_t& edit = edits[sensor]; edit < series.size(); ++edit) {
      const bool is_unseen = !is_final && !left.contains(series[edit]);
      for (const auto& [value, attempts] : values) {
        if (attempts.unrefused == 0 || (successes == 1 && !attempts.has_succeeded)) continue;
        std::map<Series, Totals> rest = left;
        if (is_unseen || take_out(value, rest[series[edit]])) from(std::next(cell), rest, edits);
      }
    }
  }

  void conclude(const std::map<Series, Totals>& left, const Edits& edits) {
    if (!std::ranges::all_of(left, [](const auto& row) { return row.second == Totals{}; })) return;
    if (!earliest) earliest = edits;
    for (auto& [sensor, edit] : *earliest)
      edit = std::min(edit, edits.contains(sensor) ? edits.at(sensor) : 0);
  }

  const std::map<Sensor, std::vector<Series>>& series_of;
  const RoundRecord& record;
  bool is_final = false;
  bool needs_successes = true;
  std::optional<Edits> earliest;  // Of all the ways, if there is one.
};

void Contract::judge(Round round, bool is_newly_final) {
  const RoundRecord& record = rounds_[round];
  const auto explain = [&](bool needs_successes, const Edits& edits) {
    Search search{series_of_, record, round < final_below_, needs_successes};
    search.from(record.cells.begin(), record.rows, edits);
    return search.earliest;
  };
  if (const std::optional<Edits> edits = explain(true, is_newly_final ? in_effect_ : Edits{})) {
    if (is_newly_final) in_effect_ = *edits;
    return;
  }
  require(!explain(true, {}), "an edit is undone", round);
  require(!explain(false, {}), "an acknowledged reading is missing", round);
  require(false, "a result is not made of at most one sent reading of each sensor", round);
}

}  // namespace grove::contract
