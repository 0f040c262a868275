#include "results/listing.h"

#include <numeric>

#include "results/kept_rounds.h"

namespace grove {
namespace {

constexpr std::size_t max_table_cells = 1 << 21;
// Of all the series that go into its columns. It bounds the wait for a table's first row.
constexpr std::size_t max_cells_read = 1 << 24;

// Rounds that have yet to come are not missing.
RoundRange until_newest(const View& view, RoundRange window, Round newest_end) {
  if (window.end <= newest_end) return window;
  const std::optional<Round> stray = last_occupied(view, intersection(window, {newest_end, no_round}));
  return intersection(window, {0, stray ? *stray + 1 : newest_end});
}

}  // namespace

RoundSet listed_rounds(const View& view, RoundRange rounds, Round trail, std::size_t most) {
  RoundSet found = occupied(view, rounds, most);
  const RoundRange before{rounds.first - std::min(rounds.first, trail), rounds.first};
  if (!found.contains(rounds.first)) {
    if (const std::optional<Round> last = last_occupied(view, before)) found.add({*last, *last + 1});
  }
  RoundSet listed;
  for (const RoundRange run : found.ranges()) {
    RoundRange more = intersection({std::max(run.first, listed.end()), run.end + trail}, rounds);
    more.end = std::min(more.end, more.first + most);
    listed.add(more);
    most -= more.size();
  }
  return listed;
}

void Listing::choose(ChosenColumns columns, std::size_t likely_items) {
  columns_ = std::move(columns);
  likely_items_ = likely_items;
}

void Listing::choose(const Selection& selection, std::span<const std::uint32_t> places,
                     std::size_t likely_items) {
  choose(selection.columns(places), likely_items);
  hours_ = selection.hours();
}

Round Listing::list_final(const View& view, RoundRange rounds, const Visit& visit) {
  if (view.final_below < rounds.end) rounds.end = window_of(view, view.final_below, rounds).first;
  return list_complete(view, rounds, visit);
}

Round Listing::list_provisional(const View& view, RoundRange rounds, const Visit& visit, Round horizon) {
  horizon = std::min(horizon, view.open_rounds().end);
  if (window_ == 0)
    return list_rounds(view, intersection(rounds, {view.open_rounds().first, horizon}), 0, visit);
  if (rounds.end <= view.final_below) return rounds.end;
  rounds.first = window_of(view, view.final_below, rounds).first;
  return list_windows(view, rounds, horizon, newest_end(view), visit);
}

Round Listing::list_complete(const View& view, RoundRange rounds, const Visit& visit) {
  if (window_ == 0) return list_rounds(view, rounds, max_listed_empty_rounds, visit);
  return list_windows(view, rounds, rounds.end, no_round, visit);
}

RoundRange Listing::window_of(const View& view, Round round, RoundRange rounds) const {
  if (window_ == whole_range) return rounds;
  return intersection(
      window_ == 0 ? RoundRange{round, round + 1} : calendar_.window_of(*view.timeline, round, window_),
      rounds);
}

Micros Listing::grain(const View& view) const {
  if (window_ == whole_range && calendar_.grain_of_hours == 0) return store::hour;
  const Micros length = std::gcd(window_ == whole_range ? 0 : window_, calendar_.grain_of_hours);
  if (window_ == 0 || length % store::minute != 0) return 0;
  return std::gcd(length, grain_of_offsets(calendar_.zone, *view.timeline)) % store::hour == 0
             ? store::hour
             : store::minute;
}

Round Listing::kept_start(const View& view, Round round) const {
  if (round >= view.first_round) return round;
  return edge_from(view, std::max(round, first_kept(view, grain(view))));
}

void Listing::require_start(const View& view, RoundRange rounds) const {
  if (!rounds.empty() && kept_start(view, rounds.first) != rounds.first)
    throw store::RoundsDropped(rounds.first, view.first_round);
}

std::size_t Listing::next_table_rows(RoundRange rounds, const View& view, std::optional<Quota::Share>& room) {
  const std::size_t width = std::max<std::size_t>(1, columns_.count());
  const std::size_t own_rows = std::max<std::size_t>(1, own_cells / width);
  const Round most_items = 1 + (rounds.size() - 1) / std::max<Round>(1, window_ / view.timeline->period);
  std::size_t rows = std::max<std::size_t>(
      1, std::min({std::max(own_rows, efficient_rows), likely_items_, max_table_cells / width,
                   max_cells_read / std::max<std::size_t>(1, columns_.members().size()),
                   1 + rounds.size() / std::max<Round>(1, window_ / view.timeline->period)}));
  if (rows >= likely_items_) likely_items_ = 2 * rows;
  if (spare_bytes_ != nullptr) room.emplace(*spare_bytes_);
  while (rows > own_rows && !(room && room->try_take(rows * width * cell_bytes)))
    rows = std::max(own_rows, rows / 2);
  columns_.rows_ahead =
      hours_ ? 0 : std::clamp<Round>(most_items, rows, std::max(rows, efficient_rows)) - rows;
  return rows;
}

void Listing::read(const View& view, const RoundSet& rounds, store::Table& table) const {
  if (!hours_) return read_rounds(view, columns_, rounds, table);
  std::vector<RoundRange> singles;
  for (const RoundRange run : rounds.ranges()) {
    for (Round round = run.first; round < run.end; ++round) singles.push_back({round, round + 1});
  }
  read(view, singles, table);
}

void Listing::read(const View& view, std::span<const RoundRange> windows, store::Table& table) const {
  hours_ ? hours_->read(view, columns_, windows, table) : read_windows(view, columns_, windows, table);
}

Round Listing::list_rounds(const View& view, RoundRange rounds, Round trail, const Visit& visit) {
  require_start(view, rounds);
  std::optional<Quota::Share> room;
  store::Table table;
  while (!rounds.empty()) {
    const RoundSet listed = listed_rounds(view, rounds, trail, next_table_rows(rounds, view, room));
    if (listed.empty()) break;
    read(view, listed, table);
    for (std::size_t row = 0; row < table.rows.size(); ++row) {
      const Item item{&table, row, table.rows[row].end <= view.final_below};
      if (!visit(item)) return table.rows[row].end;
    }
    rounds.first = listed.end();
  }
  return rounds.end;
}

Round Listing::list_windows(const View& view, RoundRange rounds, Round horizon, Round counted_below,
                            const Visit& visit) {
  require_start(view, intersection(rounds, {0, horizon}));
  const ChosenColumns all_readings = store::Columns::sum_of(occupying_series(view));
  std::optional<Quota::Share> room;
  store::Table table;
  store::Table counts;
  // A complete row has the rounds that it will have when it is final.
  Round closed_below = 0;
  for (const store::Columns::Member member : columns_.members())
    closed_below = std::max(closed_below, std::min(view.complete_end(member.series), view.present_end));
  while (true) {
    const RoundRange begun = intersection(rounds, {0, std::min(horizon, view.open_rounds().end)});
    const std::optional<Round> first = first_occupied(view, begun);
    if (!first) return std::clamp(horizon, rounds.first, rounds.end);
    const std::size_t most = next_table_rows(begun, view, room);
    std::vector<RoundRange> windows;
    std::vector<Round> ends;
    for (Round next = *first; next < begun.end && windows.size() < most; next = rounds.first) {
      const RoundRange window = window_of(view, next, rounds);
      windows.push_back(window.end <= closed_below
                            ? window
                            : until_newest(view, intersection(window, {0, horizon}), counted_below));
      ends.push_back(rounds.first = window.end);
    }
    read_windows(view, all_readings, windows, counts);
    read(view, windows, table);
    for (std::size_t row = 0; row < windows.size(); ++row) {
      const Item item{&table, row, ends[row] <= view.final_below, windows[row], ends[row]};
      if (counts.at(row, 0).sums.count != 0 && !visit(item)) return ends[row];
    }
  }
}

}  // namespace grove
