#include "contract/contract.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

namespace grove::contract {
namespace {

void require(bool holds, const char* breach, Round round, const char* of_what, std::uint64_t number) {
  if (!holds) throw Breach(fmt::format("{}, in round {} of {} {}", breach, round, of_what, number));
}

bool take_out(Value value, Totals& totals) {
  const auto square = static_cast<unsigned __int128>(value) * value;
  if (totals.count == 0 || totals.sum < value || totals.sum_squares < square) return false;
  totals = {totals.count - 1, totals.sum - value, totals.sum_squares - square};
  return true;
}

// The sums of any values without a sign keep these two bounds. Larger sums would overflow here.
bool are_possible(const Totals& totals) {
  constexpr std::uint64_t largest_sum = std::uint64_t{1} << 48;
  if (totals.sum > largest_sum) return true;
  const unsigned __int128 square = totals.sum * totals.sum;
  return totals.sum_squares <= square && square <= totals.count * totals.sum_squares;
}

using Choice = std::vector<std::pair<Value, Sensor>>;

// Finds one value or none of each cell, so that they add up to exactly these totals.
bool explain(std::span<const Cell> cells, const Totals& totals, Choice& choice) {
  if (cells.empty()) return totals.count == 0 && totals.sum == 0 && totals.sum_squares == 0;
  if (totals.count > cells.size()) return false;
  if (!are_possible(totals)) return false;
  for (const Value value : cells.front().values) {
    if (Totals rest = totals; take_out(value, rest) && explain(cells.subspan(1), rest, choice)) {
      choice.emplace_back(value, cells.front().sensor);
      return true;
    }
  }
  return cells.front().may_be_empty && explain(cells.subspan(1), totals, choice);
}

bool fills(std::map<Value, std::uint64_t> bands, const Choice& choice) {
  for (const auto& [value, sensor] : choice) --std::prev(bands.upper_bound(value))->second;
  return std::ranges::all_of(bands, [](const auto& band) { return band.second == 0; });
}

const char* name_breach(std::vector<Cell> cells, const Totals& row) {
  Choice choice;
  for (Cell& cell : cells) cell.may_be_empty |= cell.is_repeat;
  if (explain(cells, row, choice)) return "a held value is not repeated";
  for (Cell& cell : cells) cell.may_be_empty = true;
  return explain(cells, row, choice) ? "an acknowledged reading is missing"
                                     : "a result is not made of at most one sent reading of each sensor";
}

std::string describe(const std::vector<Cell>& cells, const Totals& row) {
  std::string text = fmt::format("{} readings add up to {}", row.count, row.sum);
  for (const Cell& cell : cells) {
    text += fmt::format(", sensor {} {} have one of [{}]", cell.sensor, cell.may_be_empty ? "may" : "must",
                        fmt::join(cell.values, " "));
  }
  return text;
}

}  // namespace

void Contract::place(Sensor sensor, const Place& place) {
  sensors_.try_emplace(sensor, period_).first->second.place(place);
  if (doubts_all_holds_) doubt_holds(sensor);
}

void Contract::doubt_all_holds() {
  doubts_all_holds_ = true;
  for (const auto& [sensor, record] : sensors_) doubt_holds(sensor);
}

void Contract::settle(Round round) {
  doubts_all_holds_ = false;
  for (auto& [sensor, record] : sensors_) record.settle(round);
}

std::map<Sensor, std::set<Value>> Contract::readings_in(const Rows& saved) const {
  std::map<Sensor, std::set<Value>> readings;
  // The search is exponential in the readings, so it takes one row at a time. A round's rows share its cells.
  std::optional<Round> of_cells;
  std::vector<Cell> cells;
  for (const auto& [round, totals] : saved) {
    if (std::exchange(of_cells, round) != round) {
      cells.clear();
      for (const auto& [sensor, record] : sensors_) cells.push_back({sensor, record.possible_values(round)});
    }
    Choice choice;
    if (!explain(cells, totals, choice))
      throw Breach(
          fmt::format("{}, in round {}: {}", name_breach(cells, totals), round, describe(cells, totals)));
    for (const auto& [value, sensor] : choice) {
      if (!sensors_.at(sensor).is_repeat(value, round)) readings[sensor].insert(value);
      cells.erase(std::ranges::find(cells, sensor, &Cell::sensor));
    }
  }
  return readings;
}

void Contract::give_up(const std::set<Giver>& givers, const Rows& saved) {
  std::map<Sensor, std::set<Value>> readings = readings_in(saved);
  for (auto& [sensor, record] : sensors_) record.give_up(givers, readings[sensor]);
}

void Contract::give_up_sent(const std::optional<Rows>& saved) {
  for (auto& [sensor, record] : sensors_) {
    if (!saved || !record.counts_only_in_own_rounds()) record.give_up_sent();
  }
  if (!saved) return;
  for (const auto& [sensor, values] : readings_in(*saved)) {
    for (const Value value : values) sensors_.at(sensor).give_up_sent(value);
  }
}

void Contract::restore(Round final_below) {
  final_below_ = final_below;
  rounds_.erase(rounds_.lower_bound(final_below), rounds_.end());
  for (auto& [sensor, record] : sensors_) record.restore(final_below);
}

void Contract::acknowledge(const Reading& reading, Giver giver, Time now) {
  success_count_ += sensors_.at(reading.sensor).acknowledge(reading, giver, now);
  if (reading.bears_time) judge(reading.time / period_);
}

void Contract::refuse(const Reading& reading) {
  sensors_.at(reading.sensor).refuse(reading);
  if (reading.bears_time) judge(reading.time / period_);
}

void Contract::see_complete(Series series, Round round, const Totals& totals) {
  const auto [row, is_new] = rounds_[round].rows.emplace(series, round < final_below_ ? Totals{} : totals);
  require(row->second == totals, "a complete row changes", round, "series", series);
}

void Contract::see_final(Round round, Expected expected) {
  if (round != final_below_) throw Breach(fmt::format("round {} is final out of order", round));
  rounds_[final_below_++].expected = std::move(expected);
  judge(round);
}

void Contract::finish() const {
  for (const auto& [sensor, record] : sensors_) {
    const std::optional<Round> round = record.first_awaited(final_below_);
    require(!round, "an acknowledged reading is never final", round.value_or(0), "sensor", sensor);
  }
}

void Contract::judge(Round round) {
  if (round >= final_below_) return;
  const RoundRecord& seen = rounds_.at(round);
  std::map<Series, std::vector<Cell>> cells;
  for (const auto& [series, row] : seen.rows) cells[series];
  for (const auto& [sensor, record] : sensors_) {
    const std::size_t places = seen.expected.count(sensor);
    require(places <= 1, "a sensor is expected twice", round, "sensor", sensor);
    const auto series = places == 1 ? std::optional(seen.expected.find(sensor)->second) : std::nullopt;
    require(record.may_be_in(series, round), "a sensor is not expected where its edits put it", round,
            "sensor", sensor);
    Cell cell = record.cell(round);
    cell.sensor = sensor;
    require(cell.may_be_empty || !cell.values.empty(), "two readings of one cell are acknowledged", round,
            "sensor", sensor);
    require(series || cell.may_be_empty, "an acknowledged reading is not expected", round, "sensor", sensor);
    repeat_count_ += cell.is_repeat;
    if (series) cells[*series].push_back(std::move(cell));
  }
  for (const auto& [series, own] : cells) judge_row(round, series, own);
}

void Contract::judge_row(Round round, Series series, const std::vector<Cell>& cells) {
  const Totals& row = rounds_.at(round).rows[series];
  Choice choice;
  if (!explain(cells, row, choice)) {
    throw Breach(fmt::format("{}, in round {} of series {}: {}", name_breach(cells, row), round, series,
                             describe(cells, row)));
  }
  std::ranges::sort(choice);
  require(!row.extremes ||
              (!choice.empty() && row.extremes == std::pair(choice.front().first, choice.back().first)),
          "the extremes are of other readings", round, "series", series);
  require(row.bands.empty() || fills(row.bands, choice), "the bands are of other readings", round, "series",
          series);
  for (const auto& [value, sensor] : choice) {
    const Round first = sensors_.at(sensor).count(round, series, value);
    if (first == round) continue;
    throw Breach(fmt::format("a reading without a time counts twice, in rounds {} and {} of sensor {}: {}",
                             first, round, sensor, value));
  }
}

}  // namespace grove::contract
