#include "store/model.h"

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>

#include "store/scan.h"

namespace grove::store {
namespace {

using Wide = boost::multiprecision::uint256_t;

constexpr std::array<SeriesId, 7> series_ids{0, 1, 2, 3, 4, 5, 131};
constexpr std::size_t most_bands = 3;

bool has_extremes(SeriesId series) { return series % 2 == 1; }
std::size_t band_count(SeriesId series) { return series == 2 ? 2 : series == 3 ? most_bands : 0; }

Columns random_columns(sim::Random& random) {
  const std::size_t count = random.between(1, 4);
  std::vector<Columns::Member> members{{77, 0}};  // It has no readings.
  for (const SeriesId series : series_ids) {
    for (int times = random.pick({0, 1, 1, 2}); times > 0; --times)
      members.push_back({series, static_cast<std::uint32_t>(random.below(count))});
  }
  return {members, count};
}

std::vector<RoundRange> random_windows(RoundRange rounds, sim::Random& random) {
  std::vector<Round> edges(random.pick({2, 3, 12}));
  for (Round& edge : edges) edge = rounds.first + random.below(rounds.size() + 1);
  std::ranges::sort(edges);
  std::vector<RoundRange> windows;
  for (std::size_t i = 1; i < edges.size(); ++i) {
    if (i == 1 || !random.one_in(4)) windows.push_back({edges[i - 1], edges[i]});
  }
  if (random.one_in(4)) windows.front().first = rounds.first;
  if (random.one_in(4)) windows.back().end = no_round;
  return windows;
}

}  // namespace

struct Model::Expected {
  Wide count;
  Wide sum;
  Wide squares;
  std::optional<std::pair<std::uint64_t, SensorId>> lowest;
  std::optional<std::pair<std::uint64_t, SensorId>> highest;  // With its value's bits inverted.
  std::array<std::uint64_t, most_bands> bands{};

  void add(const Reading& reading) {
    count += reading.copies;
    sum += Wide(reading.value) * reading.copies;
    squares += Wide(reading.value) * reading.value * reading.copies;
    if (band_count(reading.series) > 0) bands[reading.value % band_count(reading.series)] += reading.copies;
    if (!has_extremes(reading.series)) return;
    const std::pair low(reading.value, reading.sensor);
    const std::pair high(~reading.value, reading.sensor);
    lowest = std::min(lowest.value_or(low), low);
    highest = std::min(highest.value_or(high), high);
  }

  static Expected of(const Cell& cell) {
    Expected found{cell.sums.count, cell.sums.sum,
                   (Wide(cell.sums.sum_squares_carry) << 128) + cell.sums.sum_squares};
    std::ranges::copy(cell.bands, found.bands.begin());
    if (cell.extremes.empty()) return found;
    found.lowest = {cell.extremes.min, cell.extremes.min_sensor};
    found.highest = {~cell.extremes.max, cell.extremes.max_sensor};
    return found;
  }

  auto fields() const { return std::tie(count, sum, squares, lowest, highest, bands); }
};

Model::Model(std::uint64_t seed, std::size_t entry_count) {
  sim::Random random(seed);
  clock_ = {random.pick<Micros>(
                {0, 20'000 * day, 20'000 * day - random.between(0, 2 * minute), random.between(0, 9 * day)}),
            random.pick<Micros>({25 * millisecond, 300 * millisecond, second, 7 * second, minute, hour})};
  tuning_ = {.chunk_cells = random.pick<std::size_t>({1, 5, 64}),
             .page_bytes = random.pick<std::size_t>({25, 100, 4096}),
             .tail_bytes = random.pick<std::size_t>({1, 3000, 10'000}),
             .tail_period = clock_.period * random.pick({100, 10'000}),
             .partition_cells = random.pick<std::uint64_t>({1, 1 << 14, 1 << 28}),
             .min_partition_time = 0,
             .min_partition_slots = random.pick<std::uint64_t>({4, 64}),
             .max_merge_bytes = seed % 5 == 4 ? 3000U : 1U << 30};
  const Retention retention{.rounds = random.pick({never, clock_.period * 1000})};
  Round present = random.pick({0, 5000});
  for (LogIndex index = 1; log_.size() < entry_count; index += random.pick({1, 1, 1, 3})) {
    const Round length = random.pick({1, 1, 4, 20});
    const Round late = random.below(present + 1);
    const Round first = random.one_in(30) ? present + (Round{1} << 30) : random.one_in(4) ? late : present;
    if (first == present) present += length + random.pick({0, 0, 0, 0, 0, 0, 0, 30, 30, 3000});
    LoggedEntry& logged =
        log_.emplace_back(LoggedEntry{{index, clock_.start_of(present), clock_, retention}});
    // Edits add series as the log goes on.
    for (const SeriesId series : std::span(series_ids).first(std::min(log_.size(), series_ids.size()))) {
      if (random.one_in(first == late ? 2 : 8)) continue;
      for (Round round = first; round < first + length; ++round)
        add_round(logged.readings, series, round, random);
    }
    if (random.one_in(10)) logged.readings.clear();
  }
}

void Model::add_round(std::vector<Reading>& out, SeriesId series, Round round, sim::Random& random) {
  const bool is_wide = series == 4 || series == 5;
  for (int left = random.pick({0, 1, 1, 2}); left > 0; --left) {
    out.push_back({series, round, static_cast<SensorId>(random.below(4)),
                   is_wide ? random.below(std::uint64_t{1} << 53) : series * 700 + random.below(9),
                   is_wide ? random.pick<std::uint64_t>({1, std::uint64_t{1} << 23}) : 1});
  }
}

Round Model::present_at(LogIndex index) const {
  const auto next =
      std::ranges::upper_bound(log_, index, {}, [](const LoggedEntry& one) { return one.entry.index; });
  return next == log_.begin() ? 0 : clock_.round_at(std::prev(next)->entry.unix_time);
}

bool Model::append_next(Store& store) const {
  const auto next = std::ranges::upper_bound(log_, store.snapshot().applied(), {},
                                             [](const LoggedEntry& one) { return one.entry.index; });
  return next != log_.end() && store.append(next->entry, [&](Batch& batch) {
    for (const Reading& reading : next->readings) {
      Expected one;
      one.add(reading);
      const Sums sums{Uint128(one.sum), Uint128(one.squares & ~Uint128{0}), std::uint64_t(one.squares >> 128),
                      reading.copies};
      batch.add(
          reading.series, reading.round,
          {sums, has_extremes(reading.series) ? Extremes::of(reading.value, reading.sensor) : Extremes{},
           std::span(one.bands).first(band_count(reading.series))});
      batch.add(reading.series, reading.round + 1, {});
    }
  });
}

void Model::fill(Store& store, LogIndex through) const {
  settle(store);
  while (store.snapshot().applied() < through && append_next(store)) settle(store);
}

std::vector<Model::Reading> Model::readings_of(const Snapshot& snapshot) const {
  std::vector<Reading> all;
  for (const auto& [entry, readings] : log_) {
    if (entry.index <= snapshot.applied()) all.insert(all.end(), readings.begin(), readings.end());
  }
  return all;
}

std::set<Round> Model::occupied(const Snapshot& snapshot, RoundRange rounds, SeriesId series) const {
  std::set<Round> found;
  for (const Reading& reading : readings_of(snapshot)) {
    if (rounds.first <= reading.round && reading.round < rounds.end &&
        (series == all_series || series == reading.series))
      found.insert(reading.round);
  }
  return found;
}

RoundRange Model::window_of(Round round, Micros length) const {
  const Micros start = clock_.start_of(round) / length * length;
  const auto first_from = [&](Micros time) { return clock_.round_at(time + clock_.period - 1); };
  return {first_from(start), first_from(start + length)};
}

void Model::compare(const Snapshot& snapshot, const Columns& columns, const Table& table) const {
  std::vector<Expected> expected(table.rows.size() * columns.count());
  for (const Reading& reading : readings_of(snapshot)) {
    const auto row = std::ranges::upper_bound(table.rows, reading.round, {}, &RoundRange::end);
    if (row == table.rows.end() || reading.round < row->first) continue;
    for (const auto [series, column] : columns.members()) {
      if (series == reading.series)
        expected[(row - table.rows.begin()) * columns.count() + column].add(reading);
    }
  }
  ASSERT_EQ(table.cells.size(), expected.size());
  for (std::size_t i = 0; i < expected.size(); ++i) {
    const RoundRange rounds = table.rows[i / columns.count()];
    ASSERT_EQ(Expected::of(table.cells[i]).fields(), expected[i].fields())
        << "rounds " << rounds.first << " to " << rounds.end << ", column " << i % columns.count();
  }
}

void Model::check_occupied(const Snapshot& snapshot, RoundRange rounds, sim::Random& random) const {
  const SeriesId series = random.pick<SeriesId>({all_series, all_series, 0, 3, 77, 131});
  const std::set<Round> found = occupied(snapshot, rounds, series);
  EXPECT_EQ(snapshot.first_occupied(rounds, series),
            found.empty() ? std::nullopt : std::optional(*found.begin()));
  EXPECT_EQ(snapshot.last_occupied(rounds, series),
            found.empty() ? std::nullopt : std::optional(*found.rbegin()));
}

// A length of 0 asks for single rounds.
void Model::check_scan(const Snapshot& snapshot, RoundRange rounds, Micros length,
                       sim::Random& random) const {
  const Columns columns = random_columns(random);
  const auto window = [&](Round round) { return window_of(round, length); };
  Scan scan(columns, rounds, length == 0 ? Scan::WindowOf() : window);
  std::set<Round> unlisted = occupied(snapshot, rounds, all_series);
  const std::size_t max_cells = unlisted.size() < 20 ? 1 : random.pick({150, 1000});
  Round listed_end = rounds.first;
  for (Table table; scan.next(snapshot, max_cells, table);) {
    ASSERT_LE(table.cells.size(), std::max(max_cells, columns.count()));
    compare(snapshot, columns, table);
    for (const RoundRange row : table.rows) {
      ASSERT_GE(row.first, std::exchange(listed_end, row.end));
      ASSERT_TRUE(length == 0 ? unlisted.contains(row.first)
                              : row == intersection(window(row.first), rounds));
      unlisted.erase(unlisted.lower_bound(row.first), unlisted.lower_bound(row.end));
    }
  }
  EXPECT_TRUE(unlisted.empty());
}

void Model::check(const Snapshot& snapshot, sim::Random& random, const Horizon& allowed) const {
  const RoundRange kept{allowed.rounds, std::max(allowed.rounds, present_at(snapshot.applied())) + 50};
  const Columns columns = random_columns(random);
  Table table;
  read_windows(snapshot, columns, random_windows(kept, random), table);
  compare(snapshot, columns, table);

  const RoundRange rounds = random_windows(kept, random).back();
  EXPECT_EQ(snapshot.answerable(rounds), rounds);
  check_occupied(snapshot, rounds, random);
  check_scan(snapshot, rounds, random.pick<Micros>({0, 0, 61 * second, 10 * minute, day}), random);

  const Round minutes = std::min(allowed.rounds, allowed.minutes);
  const auto [first, length] =
      random.pick({std::pair(minutes, minute), {std::min(minutes, allowed.hours), hour}});
  const RoundRange window = window_of(first, length);
  check_scan(snapshot, {window.first < allowed.earliest() ? window.end : window.first, no_round}, length,
             random);

  // Any other question gets the right answer or none.
  const RoundRange any = random_windows({0, kept.end}, random).front();
  const RoundRange answerable = snapshot.answerable(any);
  EXPECT_TRUE(answerable.empty() || intersection(answerable, any) == answerable);
  read_windows(snapshot, columns, {{answerable}}, table);
  compare(snapshot, columns, table);
  if (answerable != any && !any.empty()) {
    EXPECT_THROW(read_windows(snapshot, columns, {{any}}, table), RoundsDropped);
  }
}

void Model::check_all(const Snapshot& snapshot) const {
  const Columns columns = Columns::each_of(series_ids);
  const std::set<Round> rounds = occupied(snapshot, {0, no_round}, all_series);
  for (const Micros length : {Micros{1}, 5 * second, minute, hour, day}) {
    std::vector<RoundRange> windows;
    for (const Round round : rounds) {
      if (windows.empty() || round >= windows.back().end) windows.push_back(window_of(round, length));
    }
    Table table;
    read_windows(snapshot, columns, windows, table);
    compare(snapshot, columns, table);
    Table counts;
    read_windows(snapshot, Columns({{all_series, 0}}, 1), windows, counts);
    for (std::size_t row = 0; row < windows.size(); ++row) {
      Sums total;
      for (const Sums& sums : table.sums(row)) total += sums;
      ASSERT_EQ(counts.at(row, 0).sums.count, total.count);
    }
  }
}

}  // namespace grove::store
