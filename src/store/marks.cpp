#include "store/marks.h"

#include "store/block_cursor.h"

// A mark's numbers are its cell's extremes, since those stay apart when two marks meet in one cell.
namespace grove::store {
namespace {

// No mark crosses a multiple of its stretch, so a reader looks back no further. Both are part of the format.
constexpr Round heard_stretch = 64;
constexpr Round late_stretch = 16;

enum Kind : std::uint8_t { heard, late, kind_count };

SeriesId id_of(Kind kind, std::uint32_t number) {
  return in_family(marks_family, number * kind_count + kind);
}

Round start_of(Round round, Round stretch) { return round / stretch * stretch; }

Cell mark(std::uint64_t value, SensorId tie_breaker = 0) {
  return {{.sum = value, .sum_squares = Uint128{value} * value, .count = 1},
          Extremes::of(value, tie_breaker)};
}

// All of a stretch's waves share a cell, or they would take more room than their sums.
void add_wave(Batch& batch, const Partial& wave) {
  std::pair<std::size_t, Round> marked{0, no_round};
  for_each_record(wave, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    const std::pair place{index, start_of(wave.rounds.first + offset, late_stretch)};
    if (record.count != 0 && std::exchange(marked, place) != place)
      batch.add(id_of(late, wave.cover->series[index].series), place.second, mark(wave.shift));
  });
}

// `skips` are those of these sensors.
void add_between_skips(Batch& batch, SensorRange sensors, RoundRange rounds, std::span<const Skip> skips) {
  while (!skips.empty()) {
    const SensorId skipper = skips.front().sensor;
    add_heard(batch, {sensors.first, skipper}, rounds);
    Round next = rounds.first;
    for (; !skips.empty() && skips.front().sensor == skipper; skips = skips.subspan(1)) {
      add_heard(batch, {skipper, skipper + 1}, {next, rounds.first + skips.front().first});
      next = rounds.first + skips.front().end;
    }
    add_heard(batch, {skipper, skipper + 1}, {next, rounds.end});
    sensors.first = skipper + 1;
  }
  add_heard(batch, sensors, rounds);
}

void add_unless_skipping(Batch& batch, SensorRange sensors, const Partial& partial) {
  if (sensors.first >= sensors.end) return;
  const auto skips_from = [&](SensorId id) {
    return std::ranges::lower_bound(partial.skips, id, {}, &Skip::sensor);
  };
  add_between_skips(batch, sensors, partial.rounds, {skips_from(sensors.first), skips_from(sensors.end)});
}

using VisitMark = absl::FunctionRef<void(std::uint32_t number, Round, const Extremes&)>;

void for_each_mark(const Block& block, Kind kind, RoundRange rounds, VisitMark visit, Step step) {
  BlockCursor cursor(block);
  Run run;
  for (CellKey key{id_of(kind, 0), rounds.first};
       cursor.seek(key) && family_of(cursor.series()) == marks_family;) {
    step();
    const std::uint32_t number = (cursor.series() - id_of(kind, 0)) / kind_count;
    if (cursor.series() != id_of(kind, number) || cursor.slots().first >= rounds.end) {
      key = {id_of(kind, number + 1), rounds.first};
      continue;
    }
    key = {cursor.series(), std::max(rounds.first, cursor.slots().end)};
    if (cursor.slots().end <= rounds.first) continue;
    cursor.read(rounds, run);
    for (std::size_t i = 0; i < run.size(); ++i) visit(number, run.slots[i], run.cells[i].extremes);
  }
}

void for_each_mark(const Snapshot& snapshot, Kind kind, RoundRange rounds, VisitMark visit, Step step) {
  for (const Block* block : snapshot.blocks_in(0, rounds)) for_each_mark(*block, kind, rounds, visit, step);
  for (const Tail& tail : snapshot.tails()) {
    if (intersection(rounds, tail.rounds()).empty()) continue;
    for (std::uint32_t number = 0; number * kind_count < tail.series_end(marks_family); ++number) {
      tail.for_each(id_of(kind, number), rounds, [&](Round round, const Cell& cell) {
        step();
        visit(number, round, cell.extremes);
      });
    }
  }
}

}  // namespace

// The mark lies at its first sensor and round. Of two with as many sensors, the longer one wins the tie.
void add_heard(Batch& batch, SensorRange sensors, RoundRange rounds) {
  while (sensors.first < sensors.end && !rounds.empty()) {
    const Round length = std::min(rounds.size(), heard_stretch - rounds.first % heard_stretch);
    batch.add(id_of(heard, sensors.first), rounds.first,
              mark(sensors.end - sensors.first, static_cast<SensorId>(heard_stretch - length)));
    rounds.first += length;
  }
}

void add_marks(Batch& batch, const Partial& partial) {
  if (partial.shift != 0) return add_wave(batch, partial);
  std::span<const SensorRange> silent = partial.silent.ranges();
  for (SensorRange rest : partial.cover->sensors.ranges()) {
    for (; !silent.empty() && silent.front().first < rest.end; silent = silent.subspan(1)) {
      add_unless_skipping(batch, {rest.first, silent.front().first}, partial);
      rest.first = std::max(rest.first, silent.front().end);
    }
    add_unless_skipping(batch, rest, partial);
  }
}

void for_each_heard(const Snapshot& snapshot, RoundRange rounds, VisitHeard visit, Step step) {
  const auto visit_mark = [&](SensorId sensor, Round first, const Extremes& sizes) {
    const auto visit_one = [&](std::uint64_t sensors, SensorId tie_breaker) {
      const RoundRange both = intersection(rounds, {first, first + heard_stretch - tie_breaker});
      if (!both.empty()) visit({sensor, static_cast<SensorId>(sensor + sensors)}, both);
    };
    visit_one(sizes.max, sizes.max_sensor);
    if (sizes.min != sizes.max) visit_one(sizes.min, sizes.min_sensor);
  };
  for_each_mark(snapshot, heard, {start_of(rounds.first, heard_stretch), rounds.end}, visit_mark, step);
}

void for_each_late(const Snapshot& snapshot, Round round, VisitLate visit, Step step) {
  const Round slot = start_of(round, late_stretch);
  const auto visit_mark = [&](SeriesId series, Round, const Extremes& shifts) {
    visit(series, {round + shifts.min, round + shifts.max + 1});
  };
  for_each_mark(snapshot, late, {slot, slot + 1}, visit_mark, step);
}

}  // namespace grove::store
