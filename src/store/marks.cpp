#include "store/marks.h"

#include "store/block_cursor.h"

// A mark's numbers are its cell's extremes, since those stay apart when two marks meet in one cell.
namespace grove::store {
namespace {

// No mark crosses a multiple of its stretch, so a reader looks back no further. Both are part of the format.
constexpr Round heard_stretch = 64;
constexpr Round late_stretch = 16;

enum Kind : std::uint8_t { heard, late, kind_count };

SeriesId id_of(std::size_t family, Kind kind, std::uint32_t number) {
  return in_family(family, number * kind_count + kind);
}

Round start_of(Round round, Round stretch) { return round / stretch * stretch; }

Cell mark(std::uint64_t value, SensorId tie_breaker = 0) {
  return {{.sum = value, .sum_squares = Uint128{value} * value, .count = 1},
          Extremes::of(value, tie_breaker)};
}

// All of a stretch's waves share a cell, or they would take more room than their sums. A mark speaks of the
// rounds from its own to the stretch's end.
void add_wave(Batch& batch, std::size_t family, const Partial& wave, Round final_below) {
  std::pair<std::size_t, Round> marked{0, no_round};
  for_each_record(wave, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    const std::pair place{index, std::max(final_below, start_of(wave.rounds.first + offset, late_stretch))};
    if (record.count != 0 && std::exchange(marked, place) != place)
      batch.add(id_of(family, late, wave.cover->series[index].series), place.second, mark(wave.shift));
  });
}

// The mark lies at its first sensor and round. Of two with as many sensors, the longer one wins the tie.
// The rest of the tie breaker says how far back `oldest` lies, before which its rows carry nothing.
void add_heard(Batch& batch, std::size_t family, SensorRange sensors, RoundRange rounds, Round oldest) {
  constexpr Round max_reach = Extremes::nobody / heard_stretch - 1;
  while (sensors.first < sensors.end && !rounds.empty()) {
    const Round length = std::min(rounds.size(), heard_stretch - rounds.first % heard_stretch);
    const Round end = rounds.first + length;
    const Round reach = std::min(end - std::min(end, oldest), max_reach);
    batch.add(id_of(family, heard, sensors.first), rounds.first,
              mark(sensors.end - sensors.first, static_cast<SensorId>((reach + 1) * heard_stretch - length)));
    rounds.first = end;
  }
}

// `skips` are those of these sensors.
void visit_between_skips(SensorRange sensors, RoundRange rounds, std::span<const Skip> skips,
                         VisitHeard visit) {
  while (!skips.empty()) {
    const SensorId skipper = skips.front().sensor;
    visit({sensors.first, skipper}, rounds);
    Round next = rounds.first;
    for (; !skips.empty() && skips.front().sensor == skipper; skips = skips.subspan(1)) {
      visit({skipper, skipper + 1}, {next, rounds.first + skips.front().first});
      next = rounds.first + skips.front().end;
    }
    visit({skipper, skipper + 1}, {next, rounds.end});
    sensors.first = skipper + 1;
  }
  visit(sensors, rounds);
}

void visit_unless_skipping(SensorRange sensors, const Partial& partial, VisitHeard visit) {
  if (sensors.first >= sensors.end) return;
  const auto skips_from = [&](SensorId id) {
    return std::ranges::lower_bound(partial.skips, id, {}, &Skip::sensor);
  };
  visit_between_skips(sensors, partial.rounds, {skips_from(sensors.first), skips_from(sensors.end)}, visit);
}

void for_each_speaker(const Partial& partial, VisitHeard visit) {
  std::span<const SensorRange> silent = partial.silent.ranges();
  for (SensorRange rest : partial.cover->sensors.ranges()) {
    for (; !silent.empty() && silent.front().first < rest.end; silent = silent.subspan(1)) {
      visit_unless_skipping({rest.first, silent.front().first}, partial, visit);
      rest.first = std::max(rest.first, silent.front().end);
    }
    visit_unless_skipping(rest, partial, visit);
  }
}

using VisitMark = absl::FunctionRef<void(std::uint32_t number, Round, const Extremes&)>;

void for_each_mark(const Block& block, std::size_t family, Kind kind, RoundRange rounds, VisitMark visit,
                   Step step) {
  BlockCursor cursor(block);
  Run run;
  for (CellKey key{id_of(family, kind, 0), rounds.first};
       cursor.seek(key) && family_of(cursor.series()) == family;) {
    step();
    const std::uint32_t number = (cursor.series() - id_of(family, kind, 0)) / kind_count;
    if (cursor.series() != id_of(family, kind, number) || cursor.slots().first >= rounds.end) {
      key = {id_of(family, kind, number + 1), rounds.first};
      continue;
    }
    key = {cursor.series(), std::max(rounds.first, cursor.slots().end)};
    if (cursor.slots().end <= rounds.first) continue;
    cursor.read(rounds, run);
    for (std::size_t i = 0; i < run.size(); ++i) visit(number, run.slots[i], run.cells[i].extremes);
  }
}

void for_each_mark(const Snapshot& snapshot, std::size_t family, Kind kind, RoundRange rounds,
                   VisitMark visit, Step step) {
  for (const Block* block : snapshot.blocks_in(0, rounds))
    for_each_mark(*block, family, kind, rounds, visit, step);
  for (const Tail& tail : snapshot.tails()) {
    if (intersection(rounds, tail.rounds()).empty()) continue;
    for (std::uint32_t number = 0; number * kind_count < tail.series_end(family); ++number) {
      tail.for_each(id_of(family, kind, number), rounds, [&](Round round, const Cell& cell) {
        step();
        visit(number, round, cell.extremes);
      });
    }
  }
}

// Only the marks that reach back to `oldest`.
void for_each_heard(const Snapshot& snapshot, std::size_t family, RoundRange rounds, Round oldest,
                    VisitHeard visit, Step step) {
  const auto visit_mark = [&](SensorId sensor, Round first, const Extremes& sizes) {
    const auto visit_one = [&](std::uint64_t sensors, SensorId tie_breaker) {
      const Round end = first + heard_stretch - tie_breaker % heard_stretch;
      const RoundRange both = intersection(rounds, {first, end});
      if (!both.empty() && end <= oldest + tie_breaker / heard_stretch)
        visit({sensor, static_cast<SensorId>(sensor + sensors)}, both);
    };
    visit_one(sizes.max, sizes.max_sensor);
    if (sizes.min != sizes.max) visit_one(sizes.min, sizes.min_sensor);
  };
  for_each_mark(snapshot, family, heard, {start_of(rounds.first, heard_stretch), rounds.end}, visit_mark,
                step);
}

}  // namespace

void add_heard(Batch& batch, SensorRange sensors, RoundRange rounds) {
  add_heard(batch, marks_family, sensors, rounds, no_round);
}

void add_marks(Batch& batch, const Partial& partial) {
  if (partial.shift != 0) return add_wave(batch, marks_family, partial, 0);
  for_each_speaker(partial,
                   [&](SensorRange sensors, RoundRange rounds) { add_heard(batch, sensors, rounds); });
}

void add_wave_marks(Batch& batch, const Partial& carrier, Round final_below) {
  if (carrier.waves.empty()) return;
  for (const Partial& wave : carrier.waves) add_wave(batch, waves_family, wave, final_below);
  const Round oldest = std::max(final_below, carrier.waves.back().rounds.first);
  for_each_speaker(carrier, [&](SensorRange sensors, RoundRange rows) {
    add_heard(batch, waves_family, sensors, rows, oldest);
  });
}

void for_each_heard(const Snapshot& snapshot, RoundRange rounds, VisitHeard visit, Step step) {
  for_each_heard(snapshot, marks_family, rounds, no_round, visit, step);
}

void for_each_late(const Snapshot& snapshot, std::size_t family, Round round, VisitLate visit, Step step) {
  const auto visit_mark = [&](SeriesId series, Round, const Extremes& shifts) {
    visit(series, {round + shifts.min, round + shifts.max + 1});
  };
  for_each_mark(snapshot, family, late, {start_of(round, late_stretch), round + 1}, visit_mark, step);
}

void for_each_carried(const Snapshot& snapshot, std::size_t family, Round round, RoundRange rows,
                      VisitHeard visit, Step step) {
  for_each_heard(snapshot, family, rows, family == waves_family ? round : no_round, visit, step);
}

}  // namespace grove::store
